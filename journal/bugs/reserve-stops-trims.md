# Disks in their reserve took no trim of a log

**Fixed.** Failed calls. Found by a tester of logs.

**How it showed.** Another program had filled the disks. `Trim` and `DeleteLog` ended as unknown, though they were the only way to free a log's room.

**Cause.** Such a server takes a place's proposal only if it has nothing but tombstones. A trim and each of its sweeps also rewrite the head.

**Fix.** A head counts as a delete there. An append has an entry too, and is still refused.

**Test.** `TestDisksInTheirReserveTakeTrimsOfLogs`.
