# `recover` can bring back an object that was updated around the last collection

**Open.** Wrong answer. Found by a tester of the fixes.

**How it shows.** So far only in a scripted merge. It is what the fix for [a loss that the tester found](bug-recover-drops-created-object.md) costs. An update wrote an object, which was deleted, and its tombstone collected.
The name has a ballot that is later than that collection's floor: the delete was an update of the last seconds before it, or an update has failed on the name since.
A set-aside disk has a recent floor and the old value, as when it has lost both checkpoints and the cleaner has taken the removal. The merge keeps the value, though a whole copy knew of the delete.
If the disk had collected further than the whole copy, no ballot is needed. An orphan that has taken in both an old disk and a new one is in the same position as that disk.

**Cause.** The tags, ballots and horizons are the same as for a create that the whole copy missed. To drop that would lose an acknowledged write, which is worse.

**Tried.** Ages alone, which [undeleted](bug-recover-undeletes.md) or lost whole classes of objects. Ignoring ballots that the whole copy has too was rejected: it may have a ballot's retirement and still lack the value.

**To try.** Store with each version the configuration in which it was written, which is a new field on the disk. Or have a create take a time above its quorum's floor, which needs a model.

**Test.** `TestAMergeDropsAnObjectThatAnUpdateHadJustDeleted`, which is expected to fail.
