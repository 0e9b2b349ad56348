# An old disk with the floor of a failed round brought back deleted objects

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** In a scene of the simulator, a collector was cut off as it began a round, so only its own floor rose. The others replaced it, and collected an update's tombstone under a lower floor.
The server joined again, and its disk then went back to the cut. No ledger refused it, and it caught up with the deleted value.

**Cause.** A round [passes the floor of every member](old-disk-undeletes-conditional-deletes.md), but can't know those of former members.

**Fix.** Members also tell their fence in a catch-up, which names the configuration of the latest round. If the disk, as this start found it, was no member of that one and did not join later, it is set aside.
The second step of a catch-up tells the fence to the other muted members, so that nobody pulls from such a disk.

**Cost.** `Recall` and `Recalled` use a field that they had left empty. Older builds don't tell their fence.

Such a disk at first [still passed if it was started once more](old-disk-passes-at-second-start.md).

**Tests.** The simulator's `TestADiskFromBeforeACollectionWithoutItIsSetAside`, with a planted bug, and `spec/undelete.pml`.

**Dismissed.** A consent from an earlier start was suspected of making a disk say that it has caught up. By reading, nothing saved the record of a muted copy that had one. A muted copy's consent is now passed over all the same.
