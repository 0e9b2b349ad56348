# One estimate of each peer's health

**The problem.** Eight places in the core overwrote `Peer.Lag`, each for a reason of its own. A server reported its queue on replies, and its disk on heartbeats,
with different thresholds. Relays also ran outlier detection with two kinds of probe, and a holder that was behind sent some of its clients away ("relief").
Nobody could say which member a request would go to.

**What replaced them** is package `health` (`d1b12f4`). A server sends one `Load` on every heartbeat and reply. The receiver keeps one `Record` of each peer, and `Estimate` adds it to the
measured round trip. Callers add their own preferences to the result of `Delay`, and overwrite nothing.

| question | options | chosen |
| --- | --- | --- |
| One number for the load, or two? | One would send reads away from a member whose disk is slow. A read needs no sync, and the detour takes it from 40 ms to 120 | Two. The time of a sync counts for writes alone |
| Thresholds below which a load isn't reported | There were two, of 100 and 150 ms | None. A load matters only when it exceeds the detour, which is a threshold already |
| What a late member is charged | Its lateness times its requests in flight, as in C3. By reasoning, a cluster that is slow everywhere would then send two thirds of its relayed requests to other regions | A constant, so the nearest member still wins when all are late |
| When a member is late | It has answered nothing that was *sent* since the overdue request, or nothing *at all* since then | The second. A queue that still moves is reported as load |
| How it shows that it has recovered | One client's call at a time, like a circuit breaker that is half open. This needs no probes, and was built first | One probe at a time. `TestARelayAvoidsANeighbourThatCannotReachItsPeers` requires that no client's write is risked, and it is right |

**Deleted.** The peek that told a silent coordinator from one with a silent neighbour. A relay may now go around a healthy coordinator for about a round trip, when the only peer that it uses dies.
Relief went too. It had never been run against a build without it, and [its own entry](busy-servers.md#still-open) says that it overloaded the neighbours.

**What it gave.** This is a change of structure, and no gain in speed is claimed. The fault tests passed as they stood. The core is about as long as it was.

## What it does not handle

At [full size](runs/full-size-2f22c6a.md#driftlinejson), two servers' machines lost about half of their CPU time, and their packets waited 100 ms, for five minutes. About 88,000 of 100 million calls failed, in all three regions.
The failures stopped when those machines recovered. One server with half its CPU, or a slow disk, had failed nothing on a quarter fleet.

We did not trace these calls. Both servers still answered their heartbeats, so they were not voted out for good. Our guess is that some shards had both as members, and so had no prompt majority.
The table only ranks the members that a shard has. A cure would have to take seats away from a server that stays slow, without emptying a cluster in which every server is slow. [That has since been built](sick-servers.md).

One rule deserves a second look. Since `2f22c6a`, a server that is short of CPU [makes no detours](overload.md#while-servers-are-replaced). It was chosen under overload, and never compared with its absence beside one slow neighbour.
