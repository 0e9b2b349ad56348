# An add that was retried across a recovery counted twice

**Fixed.** Wrong answer. Found by an outside tester, on real processes.

**How it showed.** A home was destroyed while large values queued on the way to its far copies. It was recovered while clients still retried, and some counters ended above their number of calls.

**Cause.** A version and the proposal with its outcome travel apart. A survivor with only the first took the retry for a new update.

**Fix.** The heirs [record when they were recovered](../eras.md). Every outcome from before then counts as forgotten, so such a retry ends as unknown.
That time is an heir's own, and may be unconfirmed. If every heir's clock is slow by more than the outage lasted, the gap remains.

**Test.** `TestAnAddThatIsRetriedAfterARecoveryCountsOnce`.
