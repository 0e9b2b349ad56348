# On a connection that stayed in use, a write that had waited out a freeze undid a later one

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** A `SET` lay for 5 s at a paused server, while its connection carried a few reads each second. It was applied over a later, confirmed write.

**Cause.** The kernel dates only the newest unread byte, so later commands made the oldest seem fresh.

**Fix.** After [a freeze](freeze-in-pipeline-undoes-later-writes.md), a connection's input is stale if it came in more than one segment, before the thaw or in the 100 ms after it. So some fresh writes are refused too.
A first form refused a lone segment as well, and failed `TestAServerThatWakesRefusesNoCallAndDatesNoneEarly`.

**Cost.** One more system call whenever a connection that a goroutine reads runs dry.

**Test.** `TestLaterCommandsDoNotMakeAWriteSeemFresh`.
