# A second recovery served a given-up write from a disk that had lost its record

**Fixed.** Wrong answer. Found by a developer, by reading.

**How it showed.** In a scripted merge, and then on real servers. Two servers that `recover` had given up were started alone, and took a put. One's disk then lost its first log file and its checkpoints, and was set aside.
The next recovery served that put in place of the shard's own. An add would have gone to `lost+found/`, but a put was simply gone.

**Cause.** Only the record said which recoveries a copy had been through. Without it, a tag that was later than the recovery was taken to be from the recovered shard (`madeSince`). A put's tag had a time, and no era.

**Fix.** The tag of a plain write or a ballot now shows its era, as an update's does. Its `Bump` starts from a number that leaps at each recovery (`register.LeastBump`), and `madeSince` goes by that.
So a put from since the recovery is also kept if a slow clock dated it.

A recovery that an earlier release made [is still judged by time](upgrade-gives-up-puts-since-recovery.md), as the tags since have no such mark. Those have [a rule of their own](recordless-disk-outranks-old-recovery.md).

| option | verdict |
| --- | --- |
| Count every such copy as given up | The first rule. It [put a damaged member's acknowledged writes aside](recover-puts-damaged-survivor-aside.md) |
| A second record of the era, as an object | Damage can take both |
| The era as a new field of each version | It changes the disk, and every message with a version |
| **The era in the tag's `Bump`** | Chosen. That field only breaks ties of time, and a write may take any tag that is high enough |

**Limits.** The leap in `Bump` is 512 at least, and about eight million on average. A given-up put passes if it is that many bumps above one time, which takes a tag far ahead of the clock.
`Bump` stops leaping after some 250 recoveries of one shard. Holds, and other internal objects that are no ballots, are still judged by their times.

**Cost.** After a recovery, a tag in a proposal is up to four bytes longer. The horizon has a new field, on disk and between servers.

**Tests.** `TestAGivenUpDiskWithNoRecordUndoesNoLaterWrite`, `TestADiskWithNoRecordBringsOnlyProposalsFromSinceTheRecovery`, and `TestPutsAndBallotsShowTheirRecovery` with two planted bugs. The scene on real servers gave the wrong value without the fix, and the right one with it.
