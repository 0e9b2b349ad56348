# A server on a nearly full disk never caught up, though the data fitted

**Fixed.** Crash or hang. Found by a tester of the core.

**How it showed.** While a server rebooted, its 150 MiB of objects were deleted and as many others written. On a disk of 256 MiB it never caught up, and the cluster refused every put.

**Cause.** A pull goes by name, and a server at its reserve drops messages with values. So each pull ended before it came to the tombstones that would have made room. Anti-entropy pulls in the same way.

**Fix.** A background pull that begins on a full disk takes the tombstones first, and then goes through the listing again (`reconfig/pull.go`).

**Cost.** Such a pull lists twice. Puts may be refused for some tens of seconds, until the room is back. A server whose share no longer fits still needs deletes, or a neighbour.

**Test.** `TestAServerCatchesUpOnANearlyFullDisk` in `test/security`, with `-full`.
