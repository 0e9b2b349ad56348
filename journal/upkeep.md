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

## What still grew with the fleet

**How we knew.** `fleet.json` met its targets at 120 servers, with planning at 3% of the CPU. Two larger profiles showed more. One was of 240 nearly idle servers beside 60, on one machine.
The other was of 600 on separate machines, where each idle server took 0.2 to 0.3 of a core.

**The clock had 40% of that.** A pong was weighed against every shard's quorum unless the peer's wall clock was at most 250 µs ahead. On one machine all wall clocks are the same, so no local run had shown it.
A clock that is late is unconfirmed, pings every link four times a second, and weighed every answer, so this could also feed itself.

| `BenchmarkASecondOfPongsFromManyPeers`: 1,000 pongs, 200 peers, 1,024 replica sets; one run each | ms |
| --- | --- |
| before | 2,356 |
| each member's answer is looked up once, and not for each of its seats | 653 |
| and harmless readings are weighed together | 3.7 |

A reading is harmless if it is within a tenth of `Tolerance` of this clock, and its wall clock could cause no step. So is an unset peer's, to a clock that is unconfirmed anyway. Neither can end a confirmation, so waiting a beat only delays a small correction.
The first version bounded the wait by time alone, and failed `TestOneServerCannotMoveTheClusterClock`, in which time stands still. A round of readings now ends it too. With up to 24 peers nothing waits, so the simulator's seeds don't reach this; `many_test.go` does.

**The rest,** in seconds of CPU for 16 servers over 18 s, among 240. The first two columns ran in turn, but the machine was saturated. The third is from another machine, which was not.

| | before | the first four changes | and the clock's | what changed |
| --- | --- | --- | --- | --- |
| plans | 2.4 to 2.7 | 0.8 to 1.0 | 0.7 to 0.9 | A server with no move to make plans less often beyond 60 servers: once a second at 300. It also rests for eight times as long as the last plan took |
| surveys | 1.3 to 1.9 | 0.8 to 1.0 | 0.7 to 1.0 | Likewise while the cluster is unsettled, up to 5 s. The first sign of trouble is still surveyed within a second |
| listing the members | 0.6 to 0.8 | about 0.1 | under 0.12 | The list is kept until it changes, and news of a size wakes nobody |
| the mesh's tick | 1.7 to 1.9 | 0.4 to 1.1 | 1.1 to 1.8 | It visits every peer once a second, and otherwise those that asked. It also sends the pings, so the gain is unclear |
| the clock's voters | 0.4 to 0.5 | 0.4 to 0.5 | 0.2 | Their members were listed in quadratic time |

Clients that route now share one difference of two shard maps, and a client's advice skips servers that rank too low. Neither was measured: these runs had 20 clients a server, and none that route.
**The price** is that a large fleet's bystander begins a drain's move up to a second late, and its metrics of the cluster are up to 5 s old. Newcomers plan as often as before, and stand-ins need no plan.

**Not chosen:** planning only for changes in a server's own region. With a replacement every 1.5 s, a region of a hundred is changing most of the time too.

**A wrong figure.** The report first gave 0.3 cores for each of 240 servers, on a machine of 32, and dozens of false alarms. A sampler that was late could have two scrapes of a server under way.
If they ended out of order, that looked like a restart, and the server's whole life was counted again. With one scrape at a time it gave 0.1 and none, though on a calmer machine.

**`init` and spaces at 600.** An `init` timed out after the cluster had formed. Each second it sent the whole layout again to every silent voter, which sent it back; we infer that this kept them silent. It now waits a second longer for each sixty. That has not been tried at 600.
Thirty-six load machines that made the same six spaces restarted each other's polls. One now makes them.

**After `init`, handshakes are the waste.** 120 empty servers with TLS had four busy cores, at the lowest priority, and `init` timed out in both runs. In one, dialling and accepting links took a fifth of the CPU, and planning 2%.
In the other they began about 10,000 dials in the 10 s after the cluster had started, and 3,300 failed at their limit of 5 s or on a closed socket. Redials were 2,660, the probes of regions and of sickness 3,650, the clock 1,270, gossip 920, and heartbeats 620.
So a failed handshake is paid for twice, when CPU is already short. That fits the first preload at 600, though it was not shown there. A bound on a server's dials under way should cure it.
It is not built: dials to dead peers must not hold up a stand-in's, and that needs fault tests.

**The planner's model** has no one cause of a long tick. Counted in the thread's own CPU, on two cores, p99 was 1.3 to 1.5 ms and the longest 1.6 to 3.3. Collecting a tenth as often didn't shorten it.

**Left.** Sixty servers with a replacement every 8 s need about four cores on this machine. Given three for good, at `64cf5cc6`, they failed nearly every call within a minute, and had not recovered five minutes later. Plans and surveys then had 30% of the CPU, which is why they now rest. That run was not repeated.
