# A newcomer that restarted dropped the last copy of a shard

**Fixed.** Lost data. Found by an outside tester.

**How it showed.** A shard's members were destroyed when a newcomer had copied over 100 of its 400 objects. The newcomer was killed and started again. After `recover` none of the objects existed.

**Cause.** A warm-up had no record, so a start took its objects for garbage.

**Fix.** `Record.Warming` is saved before the first object, and a start opens such a copy as an orphan. See [the rule](../releasing-copies.md).

**Cost.** One more record for each warm-up, which nothing waits for. `status` doesn't clear the folder of a server that stopped while it was warming, until that has been started and drained. A warm-up that an earlier release left on a disk has no record, and is still dropped.

**Test.** `TestAWarmUpIsReleasedOnlyByAnswers`, in the case `restarts`.
