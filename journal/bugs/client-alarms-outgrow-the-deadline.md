# After five alarms, a client could not leave a frozen server in time

**Fixed.** Failed calls. Found by a tester of the clients.

**How it showed.** One server froze again and again, and from the sixth time on a put ended as unknown, in all three clients. A routing client needed only one hiccup of its own network, which raised an alarm on every link.

**Cause.** Each alarm doubled the wait for a ping up to 5 s, which is a call's whole default time. The wait for a stalled server doubled likewise.

**Fix.** Alarms lengthen neither wait beyond 2 s (`maxAlarmWait`). A wait that measured round trips call for may still be longer.

**Cost.** Where every server takes over 2 s to answer a ping, yet answers a hello quickly, clients move more often.

**Test.** `TestRules`, "alarms leave a call time to finish elsewhere". With real servers, the slowest put then took 2.2 s.
