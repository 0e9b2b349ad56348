# A dead server's return cuts every shard from five copies to three

**Open.** Wrong answer. Found by a tester of known issues. The run on real servers has not been repeated since `50514f07`.

**How it shows.** 20 s after the death, all five running servers said 5. The dead one was started, and the cluster went to 3, in 4 of 4 runs. This is what [`late-replicas-change`](late-replicas-change.md) left.

**Cause.** By reading: `node/replication.go` writes to its own disk first, and gossips that value after a restart. `space move` of the default space shares the code.

**Proposed fix.** Keep a change off the proposer's disk until a peer has it. Or have servers that promised a dead proposer write their current value above its ballot.

**Test.** `TestAnInterruptedChangeOfCopiesDoesNotApplyMuchLater` is expected to fail.
