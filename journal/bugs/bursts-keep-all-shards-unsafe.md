# Bursts of writes to one object kept every shard unsafe, and `restart` never began

**Fixed.** A wrong report. Found by a tester of the fixes, in [the fix for lagging copies](lagging-copy-passes-for-safe.md).

**How it showed.** Every 12 s one object was put 22 times with 1 MB, and one region's link needed 3.5 s for that. `status` called over 100 of 2,048 shards short of a copy in 60 of 60 looks, though all but one were empty. `restart` timed out.

**Cause.** Values are counted for a pair of servers, so a miss puts all their shards under suspicion. Only its comparison cleared a shard, even if the values had merely been late. Sixteen comparisons ran at a time, which took 16 to 27 s.

**Fix.** A suspicion also ends when the missing values come (`node/lag.go`). And while comparisons of suspected copies end within a second, more run at once, up to 128 (`node/antientropy.go`).
In one run of the same case, shards were short in 11 of 60 looks, for at most two in a row, and `restart` succeeded. The two changes were not measured apart.

**What it doesn't do.** While values are late, the pair's other shards still count as lagging, since the receiver can't tell whose values they are. A count for each shard would tell it, but would make heartbeats large, or need a new message. That was not built.

**Cost.** Up to eight times as many comparisons at once after a miss, at the same background rate. A plain call does nothing new.

**Tests.** `TestACopyCountsAgainOnceItsLateValuesHaveCome`, `TestTheShardsThatLackNothingAreSoonCleared`, `TestAPeersRestartMakesUpForNoLoss`.
