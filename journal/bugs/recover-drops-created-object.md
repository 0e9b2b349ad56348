# `recover` dropped acknowledged objects that a set-aside disk had

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** C was killed just before a tombstone collection's last step, so it alone kept the tombstones. B went down, C returned, and 100 conditional creates succeeded on A and C.
A was lost and C's disk was set aside. After a recovery at B, all 100 were absent, and their values were under `lost+found/`.

**Cause.** A create on top of a tombstone keeps that tombstone's time, which was under B's `Collected`. Since [every set-aside disk counts as the oldest copy](recover-undeletes.md), the merge took those versions for deleted ones.

**Fix.** The age of such a disk can't be trusted, so the merge asks the object's own history (`rescue/fate.go`). It keeps a version that a whole copy lacks if all of these hold:

- An update made it. No plain write under `Collected` can have missed a member.
- Its holder's floor has reached that `Collected`. Otherwise the disk is from before the collection.
- The name has a ballot above that `Collected` or an undecided proposal, or the holder has collected further and may have dropped the ballot.

The same holds for an orphan, which used to lose such an object once it had taken in an old disk.

Trusting the record of a disk whose log has no gaps was not enough: it leaves the loss for disks with gaps, and for orphans.

**Cost.** At first the merge kept in doubt, and took a disk that had lost its records for an old one. [Both now count as doubt](recover-undeletes-just-updated.md), which `recover` reports.

**Tests.** `TestAMergeTellsACreationFromADeletedObject`. `spec/salvage.pml` has the old rule as a planted bug.
