# Damage to a small commit with no echo hides its writes from a recovery

**Fixed.** Lost data, after the loss of a majority and damage to the last copy. Found by a developer, by reading.

**How it showed.** `recover` gave older versions of the commit's objects, or none. If the sector gave errors, it named the disk and not the objects. After a flipped bit it named nothing.

**Cause.** A small commit's [echo](bad-sector-hides-commit.md) follows the next commit of its segment, and the last had none.

**The wrong guess** was that a fix needs a second page for every small commit, in the same sync. A review then argued that no whole fix exists, since nothing brings a lost page's values back.
A tester who checked that argument found that it didn't hold: the bug is that the objects are not *named*, and only the last commit lacks an echo.

**Fix** (`settleEcho` in `store/echo.go`). The writer puts the echo that is owed just beyond the end of the log: before a new segment, at a close, and after a tick or two with no commit.
Echoes are found by their pattern, so it needs no frame. The end of the log and the count of commits stay as they are, and the next commit overwrites it. Builds that know echoes read it as it is.

| option | verdict |
| --- | --- |
| A second page in every small commit's sync | It doubles what small writes take of the log |
| An empty frame that carries the echo | It needs a rule for `progress` and the witness, and leaves a page of garbage at each pause |
| Sync the echo | A commit that arrived just then would wait for two syncs. It only matters if the power fails before the system writes the page out |
| Put the values in the echo too | The tester's idea, and not built. They would fit in the page, but need a new kind of echo |

**Cost.** One page at the end of each segment, and one write with no sync for each pause. No commit is slower by a sync.

**What is left** is in the conditions: the last commit before a crash, and a disk that is short of room. Only a second page in the same sync could cover those.
A value on the bad page is still lost. Its object is named, and reads of it fail. A value that reads back wrong with no error was [a bug of its own](flipped-value-hides-write-from-recovery.md).

**Tests.** `TestABadSectorHidesNoSmallCommitThatEndsItsSegment`, `TestTheLastCommitOfEachSegmentHasAnEcho` and `TestAnIdleStoreEchoesItsLastCommit`.
