# Dropped watches filled a server's memory

**Fixed.** Security. Found by the outside review.

**How it showed.** A read-only token read slowly, and kept watching and unwatching objects of 64 KB. The server passed 2 GB in 68 s.

**Cause.** An unwatch returned every charge, but its subscription stayed queued, and kept its unsent value alive.

**Fix.** An unwatch drops the unsent value. An error that ended the watch is still sent.

**Cost.** None.

**Test.** `TestUnwatchedEventsAreFreed`, in test/faults.
