# An old disk took its seat back from a stand-in, and brought back deleted objects

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** In a scene of the simulator, a member took part in a tombstone GC, and was then voted out. Its disk went back to before the deletes, and no ledger refused it.
It took its seat back from the stand-in, and a read found a deleted object. By reading, plain deletes came back as well as those of updates.

**Cause.** A copy without a seat is not set aside by its [catch-up](../old-disks.md). A reclaim asked only whether the copy had been a member of the configuration in which the round began.
That is enough for an honest disk, but an old one can be from that configuration and from before the round.

**Fix.** A reclaim also compares the copy's floor with its source's `Collected`, and the disk is set aside if it is lower, as a member's is.
Like a catch-up, it [takes its source's floor only at the end](old-disk-undeletes-conditional-deletes.md), so that a reclaim which is cut short doesn't make the next one pass.

**Cost.** None for an honest disk. No format changes.

**Tests.** The simulator's `TestAVotedOutDiskFromBeforeACollectionTakesNoSeatBack`, with a planted bug, `TestAReclaimTakesNoFloorBeforeItsTombstones`, and `spec/undelete.pml`.
