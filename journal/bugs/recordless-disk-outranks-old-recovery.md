# A disk with no record undoes later writes, if an earlier release gave it up

**Fixed.** Lost data. Found by a tester of the fixes, as what is left of [a given-up write's return](recordless-disk-serves-given-up-write.md).

**How it showed.** On real servers. `a7246072` gave two servers up, and they took puts behind a cut. After the upgrade, one's disk lost its first log file and its checkpoints, and ran during a second `recover`.
Its puts replaced a put and an add that the whole survivor had, and neither was saved under `lost+found/`. A scripted merge showed the put's loss after a recovery by `f84ebdee` too.

**Cause.** `a7246072` recorded no recovery, and the damaged disk's age is unknown, so the two copies count as equal and the higher tag won. After a recovery by `f84ebdee`, a tag is judged by its time.

**The first fix was half of one.** It refused the disk's version only where the survivor's had a bump, which proves the order. Otherwise the disk's won, and the survivor's was saved.
To refuse it would have brought [another bug](upgrade-gives-up-puts-since-recovery.md) back: the two copies are just as they would be if the survivor had missed a real put.
Its tester then showed two more cases on real servers, in four runs of four each. A delete whose tombstone had been collected was undone. And if the survivor's disk had lost its record too, given-up puts replaced 28 later values, of which none was saved.

**The wrong guess** was that the two mistakes weigh the same. A real put that is saved aside keeps a promise ("served, or saved"). A given-up put that is served breaks one.

**Fix** (`rescue/unrecorded.go`). A version in a copy with no seat and no record displaces another only if its own tag shows the shard's era. Otherwise its value goes to `lost+found/in-doubt/`, which `recover` prints.

| the other copy has | the disk's version |
| --- | --- |
| a lower version, or a tombstone | is in doubt |
| no record of the name, and is whole | is in doubt, since a tombstone may have been collected |
| no record of the name, and is partial | is served, unless a copy that is merged later has a version. An orphan judges its own again, and a stand-in keeps it as a fallback |
| lost its record too, so that the view shows no era | is in doubt if the other tag shows a later era than its own |

The stand-in's case was found by reading, while this was written. With a seat it trusts its own versions, so one disk's put could have passed for its own and outranked a second disk's.

**The first form of this went too far.** It doubted the higher tag beside *any* other copy, once the view showed an era. Between two disks with no record that served the lower version, even after this release's own recoveries.
That was found by reading, after five seeds had failed that turned out to fail without the change too. Now the other copy must be known to have been through the recovery. An orphan takes the age of its oldest source, so it notes that in its horizon (`includesLater`).
If neither copy can be dated, the higher tag wins as before, and the lower version is saved.

| option | verdict |
| --- | --- |
| Refuse the disks of earlier releases | Stored data must open, and a disk with no record can't show its release |
| Mark the era in an update's own tag | It changes the versions of updates, and helps no put |
| Save the disk's value under plain `lost+found/` | Nothing names those, and this value may be the acknowledged one |

**Cost.** After an earlier release's recovery, a real write that only such a disk has must be copied back by an operator, and a real delete is lost.
Two disks with no record also doubt a real put if the version before it was bumped 256 times, which takes a clock that ran ahead.

**What no rule can see.** If no record survives and this release has not written the object since, nothing shows which version is the later. The conditions say so.

**Tests.** `TestADiskWithNoRecordDisplacesOnlyWithATagThatShowsTheEra`, `TestADiskWithNoRecordUndoesNoCollectedDelete`, `TestADiskWithNoRecordSuppliesWhatNoLaterCopyHas` and `TestTwoDisksWithNoRecordUndoNoLaterWrite`, which are scripted merges.
The simulator runs only this release, so it can't make such a recovery.
