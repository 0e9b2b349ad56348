# After one slow hello, a frozen server failed calls long afterwards

**Fixed.** Failed calls. Found by a tester of the clients.

**How it showed.** A server stood still for 1.7 s as a client connected. After half a minute of quick calls it froze, and a put ended as unknown, in Go and C#.

**Cause.** The hello's time stood as the round trip until the next ping, and a client whose calls are quick never pings. The wait for a ping is three round trips.

**Fix.** In all three clients, the round trip is at most what calls take: their mean and four deviations. It costs nothing.

**Test.** `TestRules`, "one slow hello is forgotten".
