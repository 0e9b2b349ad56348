# A newcomer dropped the last copy of a shard, and its drain exited 0

**Fixed.** Lost data. Found by an outside tester.

**How it showed.** A shard's members were destroyed when a newcomer had copied over 100 of its 400 objects. The newcomer got SIGTERM before it had noticed, and exited 0. After `recover` none of the objects existed.

**Cause.** A warm-up that the plan no longer wanted was dropped if gossip said that the shard had a quorum. Gossip is seconds old. A warm-up was also dropped when it heard of a new view, which may be just as old.

**Fix.** A warm-up that has objects always ends as an orphan, which only the members' answers release. See [the rule](../releasing-copies.md).

**Cost.** A newcomer that has given up needs a round trip to the members before it can begin again, or stand in.

**Test.** `TestAWarmUpIsReleasedOnlyByAnswers`, in the cases `drains` and `hears of a view late`.
