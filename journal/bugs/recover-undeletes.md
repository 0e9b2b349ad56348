# Ending a rebooted server's wait brought deleted objects back

**Fixed.** Wrong answer. Found by a tester of the core.

**How it showed.** 5,000 objects were deleted and their tombstones collected. All three servers rebooted, and one had lost both checkpoints. After the `recover` that `status` printed, all 5,000 could be read again, though two whole copies knew of the deletes.

**Cause.** With no checkpoint, a set-aside disk is pieced together from whatever is left of its log. The puts were still there, and their removals had been cleaned away. The shard's record was recent, so the merge took the copy for one from after the collection, and did not test its objects against the fence.
An old disk did the same with no damage, if it learnt the newest view before it was refused.

**Fix.** Every set-aside disk counts as the oldest possible copy in a merge, so any whole copy's fence applies to it. A first fix did that only for logs with gaps, and missed the old disk.
The fence now decides more, so it must be exact: a copy never pairs its fence with how far a partial source had collected.

**Cost.** After a recovery that had only an outdated whole copy and newer partial ones, a name whose tombstone had been collected may be created again with a lower version.

Age alone then [dropped live objects](recover-drops-created-object.md), and the exception for those left [one more case](recover-undeletes-just-updated.md).

**Tests.** `TestEndingAWaitUndeletesNothing`, `TestAnOldDiskWithANewRecordBringsNoDeletedObjectBack`, `TestAFenceIsNeverPairedWithAPartialSourcesCollection`.
