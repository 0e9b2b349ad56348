# With a lead, a recovery's era could take the cluster clock forward

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** The cluster clock leads the wall clocks. One server of three dies, and `recover` is run at the other two. Those die 40 s later, the first comes back, and a recovery gives them up.
When one of the two was started again, the clock stepped forward to its time, and a lease went early. That took a race in 2 of 16 runs, and a cold start with that server does it every time.

**Cause.** A recovery begins an [era](lone-survivor-follows-lost-clock.md), whose number must be beyond the lines of the servers that it gave up, and must be known to whoever begins the next line. Each of these broke that:

1. The number was the survivor's own plus one. The lost servers may have run recoveries that it never heard of.
2. Every `recover` began an era, even one that restarted no shard. The survivors are then a quorum without the server that ran it. If that was cut off at once, and they resumed from their saved time, its era brought the older time back at their next restart.
3. The era began only when the time was confirmed, and until then was only in memory. Survivors whose wall clocks disagree may well be restarted first.

**Fix** (`internal/mesh/clockrecovery.go`).

1. The number is the wall clock's seconds, if that is higher. So the later of two recoveries wins.
2. Only a recovery that restarts at least half of the shards begins an era. Otherwise the lost servers are no quorum, and the rules for lines are enough.
3. An unset clock begins the era as soon as it has the saved times of a majority of every shard. The number is saved with the forced views, and `recover` waits up to 2 s for the survivors to save it too.

**Cost.** `recover` can take 2 s longer. No format changes: to an older release the number is just a large one.

**What is left.** The era could still be lost before the survivors had it, which [has been fixed since](recovery-era-dies-with-its-server.md). Of two recoveries that each restarted most shards and know nothing of each other,
[the earlier wins](recovery-by-fast-clock-wins.md) if it was run with a wall clock that was ahead of the later one's. Nothing but wall clocks can order those two.

**Test.** `TestAServerWithAnEarlierRecoveryTakesNoClockForward`, both in the simulation of the clocks and with real processes, `TestARecoveryOfFewShardsTakesNoClockForward` and `TestARecoveryInDoubtOutlivesARestart`.
