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

## What is left

The aim was no turn over 2 ms. A server that holds 4,000 shards still has about ten a second, as many as its ticks. `mover.plan` and the clock's list of voters also still go through every shard on the loop, while views are changing.
A server with a set-aside disk judges its survey on the loop too.

**Cost.** A survey copies every view, about 2 MB at 21,248 shards.
