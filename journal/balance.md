# Balance under churn, and swaps under load

**The problem.** [At full size with five copies](runs/full-size-64e18f3.md) a few servers were overloaded, the cluster never settled, and a swap took up to 8.5 s.
With three copies a death took 76 to 457 s to settle, and one swap in five took 6 s. [The runs](runs/balance.md) behind this page are all from one machine.

## Placement

Our earlier models let each change finish before the next began. `placement/churn_test.go` runs the real planner with copying that takes time: a replacement
every 15 s and a silent death every 100 s on average, for ten minutes. Its rates are read off the full-size runs, and it knows nothing of CPU. It showed three causes.

1. **One server in five coordinated twice its share.** Five copies are placed 2/2/1, and the *sole member* of a region coordinates all of that region's operations.
   The narrowest placement gave a server the same seat in every shard. On 15 calm servers one server in each region used 1.25 to 1.3 times the CPU of the other four, and on 30 the busiest took 1.8 times the mean of the reads.
   Region b, which also answers for both of its neighbours, was the worst. Counting shards, as the planner and `status` do, showed perfect balance.
2. **A death copied the data twice,** first to busy servers that stood in, and then from them to the replacement.
3. **The second copy ran at the lowest rate.** On a loaded cluster most operations count as slow, so the replacement's polite rate fell to 8 MB/s, and it took minutes to fill.
   The stand-ins kept their extra copies meanwhile. The next drain then divided its seats between two newcomers, and the replica sets had to be narrowed again.

| change | what lost |
| --- | --- |
| The overlap has a penalty for sole seats beyond 1.25 times the region's mean. Servers then form *cells* of six, two in each region, and each shard leaves one out (`placement/sole.go`) | Weighting a sole seat as more load. The members of one set all hold the same shards, so no weight can balance them |
| With four complete copies left, the replacement takes the stand-ins' seats and they copy nothing. They copy after all if no server has room, a second member dies, or a minute passes (`relieveStandIn`) | The same for three copies, where a second death would find one complete copy. Several receivers are quicker than one |
| A server that is short of its share takes in the rest at a tenth of it a second. Its sources keep to their own polite rates | Balancing while a drain is under way in the region. We built it, and the model showed no gain |
| Stand-ins are chosen among the emptier servers, and a drain prefers the emptiest newcomer | |
| A server whose seats have all gone to stand-ins is no destination. Gossip lists a dead server for some seconds more, and it looked like an empty one | |

Means of twelve seeds, before and after. A share is one server's fair number of shards.

| servers, copies | shares moved for each event | fullest server | time with one over 1.15 | most coordinating | at rest after the churn |
| --- | --- | --- | --- | --- | --- |
| 60, five | 1.13 → **1.01** | 1.23 → **1.09** | 127 → **0 s** | 1.85 → **1.10** | 333 → **6 s** |
| 60, three | 1.18 → 1.20 | 1.35 → 1.20 | 494 → 38 s | 1.35 → 1.20 | 205 → 71 s |
| 21, five | 1.20 → 1.06 | 1.39 → 1.10 | 686 → 0 s | 1.78 → 1.14 | 802 → 202 s |
| 21, three | 1.18 → 1.22 | 1.36 → 1.18 | 332 → 23 s | 1.36 → 1.18 | 494 → 403 s |
| 15, five | 1.13 → 1.00 | 1.44 → 1.08 | 385 → 1 s | 1.88 → 1.72 | 564 → 15 s |
| 15, three | 1.10 → 1.15 | 1.40 → 1.18 | 290 → 11 s | 1.40 → 1.18 | 181 → 204 s |

On 30 real servers the busiest now takes 1.3 times the mean of the reads. We have not measured what that saves under a full load.

The least that can move is one share. Three copies still move a dead server's data twice, and what remains after the churn is mostly narrowing, one group at a time.

**What cells cost.** A cell has 20 triples that take a majority, where a set of five has 10. Churn had already left the old placement at about that width, so the
time to a lost majority at 60 servers falls only from 6 years to 5.3. Cells fit best when each region has an even number of servers: 21 servers start at width 3.3, against 2.6 before.
**Under 18 servers we keep the narrowest placement, and its uneven load.** Fifteen servers in cells would lose a majority to a sixth of all triples, rather than 7 to 13%.

**The first layout** of five copies was not at rest for some sizes, because it could not rehearse an exchange: its groups didn't list their own bundles.

## Swaps

We traced every shard's handover steps on 12 and 18 loaded servers, with a drain three seconds before each death. The median shard took 0.5 to 0.7 s from its invitation.
The figure that we report is the slowest shard, and that was nearly always **behind another handover**, since a shard has one at a time.

| cause | seen as | now |
| --- | --- | --- |
| The other handover's fill had asked the dead member, and waited out its timeout | 1.3 to 1.9 s in the joint view | A fill hedges. It turns to another source when the first has been silent for 0.4 s or is late, and still takes the first one's answer |
| A newcomer proposed between the death and the verdict, or outbid the stand-in | a second handover, of 0.3 to 0.7 s | No newcomer proposes, and no mark is cleared, while a member has been silent for 0.4 to 1.6 s |
| The dead server was a newcomer whose proposal had been accepted | 2 to 4 s, by reading | The first surviving member finishes the proposal at the verdict |
| After two deaths, the first stand-in had the first turn to invite, but had only just begun to listen | 1.5 s, in the simulator | Stand-ins have the last turn |
| The stand-in's own store had stalled | by reading only | A server withdraws its offer while a sync has taken three times as long as usual, and 250 ms at least |
| Ranking the candidates for every shard, at every tick while anyone was overdue | 2 ms a tick, and 6 with the new ranking | Once for each group |

| attempt, on a busy machine | before | after |
| --- | --- | --- |
| 1. Hedging on any suspicion, and yielding (d1052e2). 12 servers, three copies, six deaths | 1.5 to 2.8 s, three of them 2.0 or more | 1.5 to 1.7 s |
| the same with five copies, at the edge of overload, six deaths | 1.7 to 4.3 s | 1.6 to 5.5 s, and one run collapsed |
| 2. Hedging only on silence (fd911b7). 18 servers, five copies, nine deaths | median 1.9 s, worst 2.8 | median 1.7 s, worst 2.3 |

The first attempt hedged whenever the mesh called a source a suspect, which under overload is often. We could not tell whether that or the crowded machine
caused the collapse, and took the cautious rule.

**What is left.** A swap is still about six syncs and five round trips in a row, so on a fleet that has collapsed it takes several seconds. If only one member has accepted a dead newcomer's
proposal, that member finishes it after 2 to 4 s, and the shard then needs a swap of its own. We saw that once.
We could not reproduce the 25 and 32 s that three copies took to be complete at full size: here they take 4 to 12 s, before and after, and nothing that we changed is aimed at them.

**Not fixed: copying on servers that are short of CPU.** On 18 slow machines at 80% CPU with five copies, three drains in four missed a notice of 30 s. In one, the last tenth of the
shards trickled in at 9 to 50 MB/s. In the same runs a death's stand-ins copied at the deadline's rate, and operations failed meanwhile. A backfill with four complete copies should yield to a server that is behind.
We later found [a cause of such a trickle](late-drains.md), and fixed it.

## Wrong guesses

- **That a handover's wait for a swap ends by itself.** With late timers a member can look overdue every time. The simulator found a drain that hung, and the wait is now 3 s at most (51a8983).
- **That the planner was thrashing.** It moved only 1.13 to 1.2 times the least possible. The hundreds of shards that were always "moving" were a queue that hardly advanced.
- **That overlapping churn tripled the width.** Our first measure went on summing after the churn had ended. The mean was 2.1 before, and is 1.9 now.
- **That a limit of one share on what two servers have in common is no limit.** While a replacement overlaps its predecessor the share looks smaller, and the
  replacement then lost its last seats to strangers.
