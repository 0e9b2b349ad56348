# One flipped bit in an unacknowledged write displaced the acknowledged value for good

**Fixed.** Lost data. Found by the outside review.

**How it showed.** All three servers had a value, and one was down for 38 s. A later write reached one disk, was never acknowledged, and was damaged there. The absent server came back with its disk, and the object stayed unreadable.

**Cause.** After 30 s a handover [takes the tag alone](../damage.md#the-write-may-have-finished-the-tag-travels-alone), since the absent member may have acknowledged the write. That member could show that it hadn't, but nobody asked it.
And nobody could have used its answer: the pullers had since said that they held the tag, which is evidence for every lower write too.

| option | |
| --- | --- |
| Wait for the absent member for ever | One object would keep its whole shard without a margin, and from being drained |
| Write the older value again, just above the tag | It overwrites the write itself, if its value has come back meanwhile, and any slow write below it |
| **Take the tag, but don't vouch for it, and go back when there is proof** | Chosen |

**Fix.** A puller that takes a tag alone keeps a *doubt* in the shard's record (`reconfig/tentative.go`). It answers queries with the tag, so nothing older is read and new writes go above it.
But its messages are flagged, and no read, write or index counts it as a holder. The doubt lists the members of the old configuration that lacked the tag after the seal.
A former member is asked before its copy is released, and its word completes that list. The doubters then go back to the highest version of those members, and the damaged copy retracts as it always could.
Newcomers inherit a doubt with the tag, and each change of members adds a list of its own, so the absent server may return after all the others have been replaced.

**Cost.** The record and one kind of message have a new field, and there are two new kinds. A leaver keeps its copy until it has been asked, so while there is a doubt, one that runs an older build can't finish a drain until it is upgraded or the object is written.
A coordinator of an older build ignores the flag.

**What is left.** If the absent member is gone for good, nobody can tell whether the write finished: the object can't be read until it is written, and the older version is under `lost+found/`.
That is also so beyond 64 such objects in a shard or 16 changes of its members, or if the doubters sleep through two configurations, or someone deletes the saved version.

**Test.** `TestAReturningMemberUndoesADisplacement`, `TestADoubterGoesBackOnlyAsFarAsItsWitness` and `TestDisplacementsInAStorm` in the simulator, `TestNoWriteCountsADoubter`, and six planted bugs.
`spec/tentative.pml` has three more. The storm found that an index still called a doubted tag agreed.
