# Upkeep that leaves the loop alone

**The problem.** Two kinds of work cost as much as the whole cluster, however little a server held, and both ran on its loop.

- **The tick** went through every shard, for rescues, expiries and deadlines. That was 38% of the CPU of each of sixty idle servers, which hold a twentieth of the shards.
- **A survey** plans and judges every shard, for each `status`, and every second while the cluster is unsettled. Once [the review was bounded](spells-without-cpu.md), it had a third of a starved fleet's CPU.

## What was chosen

1. **The shard table lists the held shards, and counts each server's seats** (`node/shardtable.go`). A copy joins the list when it is opened, and leaves at the tick after it is dropped.
2. **The loop only copies a survey's input** (`node/survey.go`). The caller's goroutine plans and judges, and makes the clients' shard map in the same way.
   Shards with the same seats are judged once (`node/findings.go`), since work that is off the loop still takes a starved server's CPU.

Two prototypes of that last part were at hand, and neither was timed here. One skipped only sound shards, and stopped once any peer was silent, which is when it is needed. The other remembered four of the findings.
The key now has the members, the stand-ins and the home, and stands for all the findings. Following each change instead would need every input of a verdict to report itself, and a missed one would be a wrong status.

**How we knew that the answers are the same.** We put every server's `Health` into the simulator's trace, ten times a second, before and after. Of 150 seeds, 144 had the same trace.
Of the other six we read three. In one, a tiny limit cut a review at another shard. In two, a tiny log of deaths had kept other entries, which depends on the order of a map.

## Each change by itself

One server takes 1,000 reads a second at home. All the servers share four cores, with data in memory and no TLS. The builds took turns, for 10 s each.
**Other tests were using the same cores,** and a turn is timed by the clock, so the small figures are mostly theirs.

| 9 servers, 2,112 shards | before | held shards | and the survey |
| --- | --- | --- | --- |
| at rest: turns over 1 ms | 204; 144; 88 | 6; 84; 12 | 99; 1; 25 |
| at rest: p99, ms | 16; 19; 4.2 | 4.0; 6.5; 4.4 | 13; 3.2; 4.7 |
| four `status` a second: longest turn, ms | 67; 13; 22 | 12; 13; 20 | 18; 6.2; 3.6 |
| the same: p99, ms | 38; 9.7; 11 | 6.4; 8.3; 10 | 14; 6.1; 4.4 |

| 15 servers, 21,248 shards | before | held shards | and the survey |
| --- | --- | --- | --- |
| at rest: cores used by all | 1.84; 2.02 | 1.26; 1.08 | 0.92; 0.96 |
| at rest: longest turn, ms | 187; 281 | 224; 191 | 13; 13 |
| at rest: p99, ms | 148; 331 | 269; 129 | 10; 7.6 |
| four `status` a second: longest turn, ms | 342; 552 | 448; 284 | 27; 26 |
| the same: p99, ms | 552; 1,606, and 183 calls failed | 1,331; 209 | 20; 40 |

So the list saves CPU, and the survey ends the long turns. With 2,112 shards the noise is as large as either gain.

## Together, in a spell without CPU

These ran in turn with [those runs](spells-without-cpu.md#measurements), on sixty servers.

| | the bounded review | with both changes |
| --- | --- | --- |
| cores used at 100 calls a second | 2.01; 1.86; 2.01 | 1.49; 1.59; 1.58 |
| on one core: calls that failed, of 2,000 | 628; 1,320; 665 | 0; 0; 0 |
| the same: p50, ms | 4,141; 5,000; 4,257 | 102; 88; 99 |
| the same: changes of view | 582; 676; 569 | 0; 0; 0 |
| on two cores, at 1,000 calls a second: p50, ms | 316; 396; 535 | 64; 62; 51 |

The fleet now nearly fits in one core, so the spell no longer starves it. No harsher one was tried.
`TestAFleetRecoversFromASpellWithoutCPU` ran once with these changes: none of 3,272 calls failed, and their history was atomic.

## The plan, and the other walks

`mover.plan` and the clock's list of voters still went through every shard on the loop while views changed, and in a large fleet they always do.

| option | |
| --- | --- |
| Keep each space's plan, and redo those that have changed | Not built. With 300 spaces a server is in dozens, and ten are leaving at once, so most have changed. The spaces also share the servers' totals, and a stale part would make two servers' plans differ |
| Plan in slices on the loop | Not built. The default space alone takes 3 ms, so every rule would have to be resumable |
| **The same pure plan, off the loop, from a snapshot that copies only what has changed** | chosen |

A snapshot is chunks of 16 views that never change (`node/frozenviews.go`). The plan, surveys, the clients' map and the voters all use it. The loop gets back only the moves that concern it.
A plan can now be outdated when it ends. Each move already named its epoch, except a removal, which could have taken two members from a shard that had just lost two others. It now checks too. One seed in thirteen has slow plans.

`BenchmarkPausesInALargeFleet` drives one real node of 600, with 300 spaces and a drain every 1.5 s, for a simulated minute. It has no network, disk or clients, and at first had no heartbeats. One run each, on cores that other tests were using:

| ms on the loop: median; longest | before | after |
| --- | --- | --- |
| a tick | 15.9; 52 | 0.09; 1.0 |
| a survey | 0.9; 15 | 0.3; 0.5 |
| the clients' map | 0.6; 12 | 0.06; 0.14 |
| comparing views with a peer, which now reads them side by side | 3.4; 7.7 | 0.6; 1.2 |

With heartbeats, the median tick took 0.66 ms and the longest 5.0. A third of that sorted the fleet to pick a probe's targets, which one pass now does: 0.23 and 1.9 ms. A tick that seeks stand-ins takes 0.9 and 1.6.

**The plan itself is no cheaper:** 30 to 40 ms at that size, of which two fifths builds its model. So the gap between plans grows with the shards beyond 8,192, to 0.5 s here and 1 s at most. That holds it to about a fifteenth of a core, from a sixth.

## What is left

A server that holds 4,000 shards still has about ten turns over 2 ms a second, as many as its ticks. A server with a set-aside disk judges its survey on the loop.
Comparing views sends an epoch for every shard, whose encoding is not in the benchmark. With 300 small spaces, a server exchanges heartbeats with 150 peers.

**Cost.** While views change, a server keeps a second copy of them, about 2 MB at 21,248 shards. The first snapshot after a quiet spell copies them all.
