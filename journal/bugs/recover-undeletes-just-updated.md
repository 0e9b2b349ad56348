# `recover` could bring back an object that was updated around the last collection

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** In a scripted merge. An update wrote an object, which was deleted, and its tombstone collected. A set-aside disk had the old value, a recent floor and a recent ballot, as when it has lost
its checkpoints and the cleaner has taken the removal. The merge kept the value, though a whole copy knew of the delete. So it did from a sound but old disk, if the whole copy had the delete's ballot, and from an orphan made of an old disk and a new one.
The other side of the same doubt was that [a live object was left out](recover-drops-created-object.md) without a word, if its disk had lost the shard's record or the ballot's.

**Cause.** A create that the whole copy missed has as low a tag as a deleted object. The merge told them apart by the holder's records, and trusted those even where they were missing, or not as old as the value.

**Fix.** One rule (`rescue/fate.go`): a version is kept or dropped only on evidence. It concerns versions that an update made, under the `Collected` of a whole copy that has no record of the name.

| the holder | the version |
| --- | --- |
| has raised its floor, and has a recent [proposal](recover-undeletes-from-cut-off-collector.md) that is later than the whole copy's last, or has collected further | is live |
| has no such floor, or no recent ballot | was deleted |
| has a recent ballot, but that is only a promise, or the whole copy has as late a proposal | is in doubt |
| is *pieced together*: its log has gaps that no checkpoint covers, it has lost its record, or it is an orphan of several copies with no fence | is in doubt, unless the first row holds and no commit is missing since the value's |

An object in doubt is left out. Its value is saved as `lost+found/in-doubt/NAME.VERSION.N` before the shard restarts, the server logs that, and `recover` prints the names and what to do.

**Why doubt can't be avoided.** Take one disk on which a lock was created late, and one on which it was created early, released, and then named by a failed update. Remove the commits between. The bytes that are left are the same, and so is the whole copy.

| option for an object in doubt | verdict |
| --- | --- |
| Keep it | Breaks the promise that nothing is undeleted if a whole copy knew of the delete |
| Keep its tag alone, so that reads fail | Nearly all such objects were deleted, and there may be thousands. They would be listed again, and stop backups and locks. And a second survivor would have the tag retracted |
| **Leave it out, save it, and name it** | Chosen. If it was live, it is a write that only the servers named as lost had, which the operator has accepted losing |
| Store with each version the configuration in which it was written | Would settle most cases, but is a new field on the disk. Not built |

**Cost.** Some live objects that the merge used to keep by luck must now be put back by hand. A disk with gaps may fill that folder with released locks. A page from an older build doesn't say that its disk has gaps.
There is no new message or record: a page uses two fields that it left empty, and an orphan that is pieced together has one more tombstone.

A saved value that the operator has deleted can return under `lost+found/`, if a second recovery merges a disk that still has it. That is meant. It has the old version's tag, so it looks just like
one that an orphan saved a moment ago, which may be a last copy. The object itself doesn't return.

**Tests.** `TestAMergeDropsAnObjectThatAnUpdateHadJustDeleted`, `TestAMergeReportsAnObjectWhoseDiskHasLostItsRecords` and their neighbours, `TestRemainsKnowTheirGaps`, and `TestARecoveryNamesWhatIsInDoubt` in `test/faults`, with `-full`.
