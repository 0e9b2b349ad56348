# A read of the disk could hang unnoticed

**Fixed.** Crash or hang. Found by a developer.

**How it showed.** By reading, and then in a test: a read that never returned was never reported. Its worker was lost, and the server ran on with its seats.

**Cause.** The store timed only the operations that change the disk.

**Fix.** It times reads of the log too, and one that takes 60 s fails the disk, as a stalled write does. The limit is longer than a write's, since a device may try a bad sector for half a minute, and [that must stop no server](store-bad-sector-crash-loop.md).

**Cost.** A read that misses the page cache takes a lock twice more. A device that takes over a minute to refuse a sector stops its server.

**Test.** `TestAReadThatHangsFailsTheDisk`.
