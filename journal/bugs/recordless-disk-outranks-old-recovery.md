# A disk with no record undoes later writes, if an earlier release gave it up

**Open**, in part. Lost data. Found by a tester of the fixes, as what is left of [a given-up write's return](recordless-disk-serves-given-up-write.md).

**How it showed.** On real servers. `a7246072` gave two servers up, and they took puts behind a cut. After the upgrade, one's disk lost its first log file and its checkpoints, and ran during a second `recover`.
Its puts replaced a put and an add that the whole survivor had, and neither was saved under `lost+found/`. A scripted merge showed the put's loss after a recovery by `f84ebdee` too.

**Cause.** `a7246072` recorded no recovery, and the damaged disk's age is unknown, so the two copies count as equal and the higher tag won. After a recovery by `f84ebdee`, a tag is judged by its time.

**What is fixed** (`rescue/unrecorded.go`). The view's number shows the era. A version that doesn't show that era no longer displaces a put, a delete or a ballot that has its bump, nor an update whose proposal has it.
It goes to `lost+found/` instead. If it displaces any other value that may be from since the recovery, that is saved there.

**What is left.** The given-up put is still served in place of a write that the earlier release made. The two copies are then just as they would be if the survivor had missed a real put, and to refuse that would bring [another bug](upgrade-gives-up-puts-since-recovery.md) back.
The same goes for an update of a value with no bump, once its proposal has been collected. A mark in the update's own tag would settle that, but it changes the versions of updates, and was not tried.
A delete that is undone leaves nothing to save. By reading, a given-up proposal that is still open is also taken in if the survivor has none for that object.

The fix's tester showed two more cases on real servers, in four runs of four each. Both are older than the fix.

- A delete that this release made is undone once its tombstone has been collected, if the put behind the cut came after that. It looks like a real put that the survivor missed. No test has this case.
- If the survivor's disk has lost its record too, the view is from before the recovery of `a7246072`, and shows no era. Given-up puts replaced 28 later values, and **none was saved.** A fix is left to try: compare the eras of the two tags themselves.

**Cost.** After such a recovery, a disk with no record may put values under `lost+found/` that real writes had replaced.

**Tests.** `TestADiskThatAnEarlierReleaseGaveUpUndoesNoLaterWrite`, `TestADiskThatAnEarlierReleaseGaveUpReplacesNoLaterProposal` and `TestADiskWithNoRecordSavesWhatItMayHaveUndone`.
`TestADiskThatAnEarlierReleaseGaveUpUndoesNoWriteWithoutABump` and `TestTwoDisksWithNoRecordUndoNoLaterWrite` are expected to fail.
