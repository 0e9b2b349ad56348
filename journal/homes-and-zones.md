# Placing copies by zone, and each space by its home

With one copy in each region, every call crosses to another. A prototype that changed only placement, to two copies at home and one elsewhere, took a read from 43 ms to 0.6.
Once a region has a majority, the zones within it matter too. [far-copy](far-copy.md) has the rules for calls; this has the plan's.

## One cost for a seat

The prototype gave each region a quota. That says nothing of what to do when a quota can't be met, which is most of the cases: a home with one server, a dark far region, a cluster of one region.
So a seat has a cost instead (`placement/home.go`). Without a home it is the number of other members in the region, as before. With one, the order is: the far copy, a far copy in any other region, the home, a further copy abroad, and last a copy that leaves none abroad.
The plan, the first members and the stand-ins all use it. Among live members it is the margin of a sum over the configuration, so moves end.

Two traps, both found by reasoning about members that are down, whose region a plan must not go by:

- While the far copy restarts, a drain at home sees no copy abroad, and would send its seat there. So a seat that is running at home may always stay at home.
- A cut-off home has a majority, and finds only its own servers live. It would replace its far copy at home. That is refused, with no time limit.

## The far region

| option | verdict |
| --- | --- |
| Each planner goes by its own round trips | No. Only the home knows the home's, and two servers that disagree each wait for the other |
| Gossip round trips, and plan from them | Follows a new region by itself, but a slow spell or a tie could move a third of the data |
| **Gossip the nearest region, and store it when the home is set** | Stable, and visible in `space list --json`. A move to the same home chooses again |

The first two were not built. With four or more regions, the fallback for a dark far region is not the next nearest.

## Zones ask for no more than a majority needs

Spreading a shard as widely as possible is the simpler rule. But with zones of 10, 10 and 1 servers and four copies at home, it gives the lone server every shard, where 2 + 2 is safe.
So a zone is crowded only if the rest are no majority. Two things followed:

- Five members may have two in a zone, and four may not. `replicas 3` therefore passed through a bad configuration, which a test that checks after every move found. Such a shard now moves a copy first.
- Balance looked only at a region's emptiest and fullest servers. Where a small zone must be the fullest, a newcomer in a large zone could get nothing. Balance now falls back to each zone, and to all but the largest.

A home's locality outranks its zones: if its only live servers are in one zone, both copies go there, and `status` says so.

## Each space is planned by itself

Pooling the spaces of one home would be cheaper, but neighbouring shards move as a group, so a small busy space could land on one replica set.
Planning apart has the opposite fault: each of many small spaces is balanced with nothing on a new server. So totals are evened out too (`total.go`).
Replica sets are kept few within a space, and not across spaces, so many small spaces have more ways to lose a majority than one large one. The estimate in `status` counts them all.

One plan for 603 servers and 2,048 default shards, in ms (`BenchmarkPlan`, one run on a shared machine):

| further spaces | first version, calm | passing by spaces with nothing to do, calm | the same, during a drain |
| --- | --- | --- | --- |
| none | 1.8 | 1.2 | 1.9 |
| 3 of 1,000 shards | 9.2 | 4.6 | 5.6 |
| 60 of 50 | 8.4 | 4.2 | 5.4 |
| 250 of 12 | 9.4 | 6.0 | 6.9 |

A plan runs on the event loop, up to five times a second while servers change. At that size it is a visible part of a home's p99. Plans with a memory would remove it, and were not tried.

## Stand-ins and deadlines

A server that has just joined declines to stand in. In a home of three servers, a death soon after a replacement would thus send the seat abroad, and copy it back later. At home it now accepts.
A dark region gets no stand-ins, but a home doesn't wait for its far copy: under `--survive region` its writes have stopped.

A drain's pace came from the mean size of a server's shards. Beside 2,048 empty ones, that would make a full space look nearly empty, so the mean is now each space's. Its gain was not measured.

## On real processes

`driftline-homes` at 820 calls a second on nine servers, with one drain and one silent death. Servers and clients shared three cores of a busy machine, disks were in memory, and it is one run.
No call failed. Reads at home took 3.9 ms at p50, and about 9 at p99 in calm seconds. After the death the shards could lose another server in 1.7 s.
That home's p99 was 61 to 379 ms for five seconds, and then 18 to 35 for five more, so under a round trip to the far region but not yet under 15 ms. The other homes' rose too, which points at the shared cores.
At 2,750 calls a second those cores were saturated: p50 was 9 ms, and again no call failed.

The first test on real servers made its space just after `init`, and was told that a region didn't exist: gossip still had its founders as waiting. The same race could have stored the wrong far region. Servers that are starting now count.
