# A second `recover` skipped data that a drain had handed on since the first

**Fixed.** Lost data. Found by a tester of the operator's tools.

**How it showed.** An orphan was being handed on while `recover` ran, which failed when the leaver exited. A second `recover` exited 0, and a third of the objects were gone, though a running server had them all.

**Cause.** Every recovery's merges had one id, so that a second attempt could take up where the first had stopped. The heir had merged the new orphan while that had only a part of the shard, and never read it again.

**Fix.** The census carries a sum of each copy, which is the id of its merge. A copy that has changed is read afresh, [except within one long recovery](recover-never-ends-beside-handoff.md). The sum comes from the [keyed digest](../digests.md).

**Cost.** One more field in the census. A server of an older build sends none, and its copies are merged afresh at each attempt.

**Test.** `TestARecoveryKeepsWhatAnOrphanHasGainedSinceTheLastTry` in the simulator, with the old id as a planted bug.
