# A backup left out its logs while a server of `423a2fdf` was running

**Fixed.** Lost data. Found by a tester.

**How it showed.** A cluster had logs, and a server that had missed the upgrade came back. `backup --prefix` through it exited 0 with the objects alone.

**Cause.** An older relay or member ignores the request for a place's logs. New servers refuse calls on logs beside it, but they can't refuse a backup, which must work during an upgrade.

**Fix.** At its start and its end, a backup looks for a log. If there is one, a call on it must be served. An older server is asked for the heads as if they were objects.

**What is left.** Such a server lists a log's records among the objects. One that comes and goes during a backup isn't noticed.

**Test.** `TestLogsAndBoundsWaitForTheLastServersUpgrade`.
