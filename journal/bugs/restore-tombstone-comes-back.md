# Reads during a restore brought a tombstone back, and a lock then got a lower version

**Fixed.** Wrong answer. Found by a tester of the operator's tools.

**How it showed.** With no fault. A lock had been released in the new cluster, the backup lacked it, and somebody read it during the restore. The restore exited 0, and the lock was then taken with a version far below the old cluster's: 8 runs of 14, with 200 locks.

**Cause.** Each member [lists its leftover tombstones](restore-lowers-versions-after-kill.md) once. One member dropped the tombstone and listed nothing. Another had to keep it, as it was in use, and a read wrote it back to the first.

**Fix.** A copy counts the tombstones under `Collected` that come back to a name of which it has no record. If that count changes, it lists its leftovers afresh. The tester's case then passed 11 times of 11.

**Cost.** A restore may take another round of collection.

**Test.** `TestAFloorIsNotRaisedOverATombstoneThatHasComeBack` in the simulator.
