# A second loss threw away what the first recovery had left out

**Fixed.** Acknowledged values were lost, though a running server had them. Found by reading, and then shown on real processes.

**How it showed.** A recovery leaves out a server that alone has an object, and a counter's latest value. Clients add to the older counter, and tombstones are collected. The shard loses its majority again, and the operator
starts every survivor, as the runbook says. After the second recovery neither value was anywhere. It was the same if the last member had been drained into the returning server, or that server into the member.

**Cause.** An overruled copy saves its values as a client, which needs a majority. A merge doesn't wait for that, and its two inferences hold only within one chain of configurations: that a name which a whole copy lacks was deleted,
and that a higher tag has overwritten a lower. [Three new rules](../last-resorts.md) then let the copy go. A merged copy is released, a former member's copy becomes an orphan, and a late merge calls its source safe.

**Fix.** A merge saves each value of an overruled copy that it drops or passes over, by the same test as that copy would have used (`rescue/leftout.go`). This goes for the source and for an orphan that is the target.
It may save values that were deleted before the first recovery, as that copy would have.

**Not chosen.** Never to release an overruled source is one line, but closes only the case without a drain. If an overruled copy refused handoffs, the last member's writes would have nowhere to go.

**Test.** `TestWhatARecoveryLeftOutOutlastsASecondLoss`. Without the fix each of its three cases saves nothing.
