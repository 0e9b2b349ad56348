# After a recovery, an object showed a value that the check took for lost

**Open.** Seeds 60161 and 60170 of `test/storm/recoveries`, with `"Recoveries":6`, showed it on three objects in a space without transactions.

**How it showed.** Each object has one client, which reads and writes it in turn. One member was killed, the other two went on for 1.5 to 3 s and were lost, and `recover` restarted the shard from the first one's copy.
About 5 s later a read returned a value that the client's own calls didn't allow. The record of those calls was not kept.

**Probable cause.** By their numbers, the values were written just as that member was killed, and all three clients were in its region. Two of the objects get only compare-and-swaps while every member is up.
So the member had probably accepted an update's proposal, and not yet stored its version. The others finished and acknowledged it. After the recovery a read looks only at the register, and finds the older value.
The next update adopts the proposal, so its condition fails, and the update that seemed lost takes effect.

If so, no later write is lost, but a read after a recovery doesn't prove that an update is gone. The message would be the same if a write that was refused had been applied, which has not been ruled out.

**Reproduced** in the simulator by `TestAnUpdateThatARecoveryHidesStaysLost`. The sequencer stops once its proposal is on its disk, and the other two are destroyed. After the recovery a read shows one version, and a condition on it finds the next.
That proves the flaw, but not that it was the one in those two seeds.

**A fix** would have the heirs finish every open proposal before they serve. Two shorter ones are unsafe, by reasoning:

- Storing a proposal's version during the merge stores one that may never be chosen, if the recovery is given up and the majority returns.
- Dropping the version when it is adopted leaves its outcome, so a client that retries is told that a lost update was applied.

The real fix changes when a recovered copy may vote, and needs a model. The check has not been relaxed, so some seeds fail.
