# Ending a rebooted server's wait brought deleted objects back

**Fixed.** Wrong answer. Found by a tester of the core.

**How it showed.** 5,000 objects were deleted and their tombstones collected. All three servers rebooted, and one had lost both checkpoints. After the `recover` that `status` printed, all 5,000 could be read again, though two whole copies knew of the deletes.

**Cause.** With no checkpoint, a set-aside disk is pieced together from whatever is left of its log. The puts were still there, and their removals had been cleaned away. The shard's record was recent, so the merge took the copy for one from after the collection, and did not test its objects against the fence.

**Fix.** A shard that is pieced together across any gap counts as the oldest possible copy in a merge: with no checkpoint, with its part of the checkpoint lost, or with commits missing from the tail. Any whole copy's fence then applies to it. It costs nothing.

**Tests.** `TestEndingAWaitUndeletesNothing`, `TestRemainsKnowWhenTheyHaveGaps`.
