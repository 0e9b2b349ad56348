# A time in the future got into every vote log, and a later death failed writes

**Fixed.** Failed calls. Found by a tester of the core.

**How it showed.** In a cluster that had been whole and calm for 18 s, one death left 20 puts unknown. Before that, a server had either restarted 25 times in 41 s without its vote file,
or rebooted once with a fast clock before the cluster's first write.

**Cause.** A server that starts without its votes says that it has seen, and forgotten, everything up to its time bound. Members pass that time on as they pull from each other. Once it is 10 s ahead, every fresh write looks too old to log, and no retry can be traced.
It got ahead in two ways. A server's own bound came back from its peers, and raised the next by 4 s at each start. And a server with no bound yet used its wall clock.

**Fix.** A time that the last process's bound already covers raises no bound. While the node is restored, the time is the saved cluster clock, from which the mesh's starts too.

**Cost.** None. The wall clock was still used by a server that stopped before it had saved any time, which was [fixed later](fast-clock-no-saved-time-fails-retries.md). Servers that take turns to restart without their votes, less than 4 s apart, could still raise each other's bounds by the difference. That was [fixed later](restarts-in-turn-raise-bounds.md).

**Test.** `TestABoundThatComesBackRaisesNoBound` and `TestAFastClockGetsIntoNoTimeBound`.
