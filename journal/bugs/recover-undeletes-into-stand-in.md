# A stand-in took deleted objects from a set-aside disk

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** The only member left was an unfilled stand-in. The server that it had replaced was running, with a whole copy, and another's disk had lost its checkpoints. After the recovery, 5,000 deleted objects could be read.

**Cause.** [A set-aside disk counts as the oldest copy](recover-undeletes.md) in a merge, but the census still ranked it by its record. So it was merged before the stand-in had the whole copy's fence.

**Fix.** The census puts set-aside disks last. It costs nothing.

**Test.** `TestAStandInTakesNoDeletedObjectFromAnOldDiskWithANewRecord`, and a planted bug.
