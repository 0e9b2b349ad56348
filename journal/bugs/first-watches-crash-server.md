# A busy server crashed when many clients started watching at once

**Fixed.** Crash or hang. Found by a tester of overloads.

**How it showed.** Two servers paused for 4 s, their clients moved to the third, and that one died of `concurrent map read and map write`. Crowds of 1,500 clients that each started one watch crashed a server with half a core within two minutes. Release 0.4 has the bug too.

**Cause.** A session's first watch ends the watches of [its client's earlier connection](watches-silent-after-roam.md). That code used a map with no lock, and changed the other session, because it was thought to run on the loop. But a busy loop has helpers run several clients' `Receive` at once. No test under the race detector had a loop busy enough for helpers while clients began to watch.

**Fix.** The map has a lock. The other session's watches are ended by a posted function, which never runs beside a helper. The new connection is paused until then, since its watches may need the room that the old ones had. `loop.Handler` now states the rule, and a test can force the helpers on.

**Cost.** A lock for each connection's first watch. A client that comes back to the same server waits for the end of that turn.

**Test.** `TestACrowdStartsWatchingOnABusyServer`, under the race detector.
