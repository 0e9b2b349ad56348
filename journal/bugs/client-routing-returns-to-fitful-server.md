# A server that ran in fits and starts failed a routing client's calls

**Fixed.** Failed calls. Found by a tester of the core.

**How it showed.** One server of three was stopped for 1.5 s and run for 30 ms, in turn. All callers of the routing client in its region failed, and no other client's.

**Cause.** A link that had fallen silent was made again after 250 ms. The server answered the hello when it next woke, and got all the calls again, retries too.

**Fix.** Before a link that the watchdog gave up is used again, its server must answer three hellos in a row promptly. [Alarms also count for less](client-alarms-outgrow-the-deadline.md).

**Cost.** Three more handshakes and 0.3 s of relaying after each alarm on a link.

**Test.** `TestARoutingClientStaysAwayFromAServerThatRunsInFits`. The tester's load then failed no call at three rhythms, though at 500 ms off and 15 on the slowest took 4.6 s of its 5.
