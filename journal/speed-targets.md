# Chasing the speed targets

One short run of each row on a quiet machine, before any tuning, met most targets. This is what was tried
on the rest. The final figures are in [performance](runs/one-machine.md).

## Other servers' clients waited up to 2 s when one failed

The target is 500 ms. From reading the code, there were three causes:

1. **A stranded write.** Its offer went to the server that failed, and another write then took a higher tag. It can't have
   a second tag, since the first may have been accepted and read. So it waited for some later write to cover it, which on a
   lukewarm object takes seconds. Letting it succeed once the *rival* has settled is wrong: the rival may have ended before
   it began. It now ends as *outcome unknown* at the next retry, if that member is silent and nothing later is in sight.
2. **A value left to the failed server to spread** counted as on its way for too long. The first retry now stops believing that.
3. **A slowed server was trusted again** as soon as its first late frames came, while its median round trip still said 40 ms.
   Now one very late answer (`Lag`) ranks it last until the next ping. Feeding that into the round trip itself would have
   stamped tags seconds ahead after a pause.

| other clients' slowest success, ms | killed | frozen | slowed |
| --- | --- | --- | --- |
| before | 2,013; 1,257 | 467; 1,462 | 584; 584 |
| the three changes | 373; 366 | 402; 401 | **585**; 396 |
| and lagging counts as silent in 1 | 366; 370; 369 | 368; 369; 367 | 401; 400; 399 |

**The cost:** up to 5 writes in each fault now end unknown, where they would have succeeded late. The baseline has
none. A write that is *relayed* to a slowed server was left alone, since a late success is more use than an early unknown.

In the first slowed run, regions a and c had a p99 of 543 ms, exactly the slowed server's median, as if some of their
clients were using it. That wasn't seen again, and isn't explained.

**The 585 came back.** In the final runs, at `eff97fd`, the slowed row gave 581, 583 and 582, with no failed write. One run at `d9447bc` had given 395.
The figure is about 500 ms plus a round trip, so some operation waits for the slowed server's answer. It is the stranded write of 1, which has waited 750 ms
rather than giving up ever since [a hiccup failed one](bugs/earlier.md#a-300-ms-stall-failed-a-write). Fifteen alternating runs of each at `6ded228`:

| a stranded write waits | runs with a success over 500 ms | runs with an *unknown* write |
| --- | --- | --- |
| 750 ms | 5 (585 to 609 ms) | 0 |
| 300 ms | 0 (at most 420) | 3, one write each |

So the target can be met, by turning a success that is 90 ms late into a failure, and risking that in every 300 ms hiccup too. We kept 750.

## Writes that are relayed to a slow server

With more than three servers, a write can be staked on a slowed neighbour, and may then go nowhere else. The guess was that relays kept going
back to it. They didn't: every slow success began within about 200 ms of the fault, which is how long pings take to notice. But a neighbour that
answered pings and could reach nobody else got its share of the writes, and failed them all.

| option | |
| --- | --- |
| Go elsewhere as soon as an answer is overdue | Rejected: the fault may be the *next* member's, and the detour leads straight to it |
| Ping four times as often, or probe with every request | Rejected: a cost on every calm link, and each small pause would cause detours |
| Ask the coordinator before staking a write | Rejected: a further exchange for every relayed write, and those already there would still be late |
| End a relayed write as *unknown* just before 500 ms | Meets the target's letter. Rejected: every such write below succeeded, and a 300 ms hiccup would fail writes |
| **Examine a server that is overdue and has answered nothing since** (`node/outliers.go`) | Chosen. A peek shows within milliseconds whether it is silent, and a read whether it can finish anything. It ranks last until it answers in time, and only probes are risked on it |

Only the last was built. The figures are from `workloads/targets/slowed.json` with 6 and with 9 servers, three seeds each: 4,000 operations a second
of 1 to 8 KB on 3,000 objects, no hot object, on four cores and memory for disks. Each run slows a server of each region in turn by 500 ms for 5 s.
That is 18 faults, and other servers' clients made about 34,000 operations around each. None failed, and no read took over 500 ms.

| other clients' writes over 500 ms, in 18 faults | before | after |
| --- | --- | --- |
| under way when the fault began: 540 to 620 ms | 37 | 40 |
| sent before the relay noticed: 1.0 to 1.7 s | 101 | 75 |
| of those, sent over 100 ms after the fault | 28 | 3 |
| the last of those was sent after | 188 ms | 121 ms |
| begun 200 to 310 ms after it, taking 540 to 590 ms; not traced | 1 | 2 |

**So the target is still missed with more than three servers,** by 3 to 14 writes a fault at this rate. No choice of coordinator can save a write that is
already there, and a relay can't know of a fault until an answer is overdue, about one round trip later.

The larger gain is the neighbour that is cut off from all but the relay. Before, 28 to 42 of 64 writes failed in the second round as in the first. Now only the first
round does (`TestARelayAvoidsANeighbourThatCannotReachItsPeers`). A server whose reads are prompt and whose writes alone are slow is not avoided.

Calm, at 12,000 operations a second on the same cores, bytes between regions and CPU were unchanged, and p99 was 132 and 127 ms before, 129 and 134 after.

## 10,000 watchers slow the writers

On a quiet machine, freshness and rate are met (age 86 to 127 ms at p99, 30 events a second), so those earlier misses
were the machine's. The writers' p99 in the worst region is still 1.6 to 2.05 times its unwatched 44 ms, against 1.25.

| guess | change | ratio | |
| --- | --- | --- | --- |
| Each server writes to its 833 watchers in one burst | a random phase for each watcher | 1.86 and 1.94 with it; 2.05 and 1.70 without | no gain; taken out |
| The slowest hundredth is the crowd leaving at the end of the run | keep it until the last write ends | 1.70 after; 1.61 and 2.05 before | no gain; kept, as the fairer measure |

The writers share a scheduler and a collector with 300,000 events a second. So in two later runs, on a busy machine, a process of its own wrote
another object through the same servers. Its p99 went from about 53 ms to 77-129 when the watchers came, while the benchmark's writers went to 180-207.
Most of the miss is thus the load generator's, but not all: what is left is still over 1.25. Each two-core server then makes 25,000 socket writes a
second, one for each watcher's event, and goes from 0.35 to 0.85 of a core. The remedy is fewer watchers a server, or several on one connection.

## Regions 240 ms apart

With up to 20 ms of jitter, p50 was 261 for a hot object and 257 for the rest. We had taken the floor to be 250, the mean draw, and looked
for 7 ms in the server. **The floor was wrong.** A frame can't pass a slower one ahead of it, as in TCP, so a busy link runs near the top of its jitter.
A bare echo (`go test ./internal/mesh -run - -bench Jitter`, two runs each) takes:

| echoes a second | 20 | 250 | 500 | 1,000 | 2,000 |
| --- | --- | --- | --- | --- | --- |
| p50, ms | 250 | 252 | 253 | 254.5 | 256 |

At 2,000, about what the row sends on a link, p99 is 259. So cold objects were 1 to 2 ms late, as they are at 40 ms. The hot object's other 4 ms were
ours: its callers waited for the next of 32 rounds in a round trip. Three alternating runs each, with p50 in the worst region:

| longest wait for a round | hot p50 | cold reads' p50 | bytes over two copies | CPU µs/op |
| --- | --- | --- | --- | --- |
| 7.5 ms, as it was | 261, 261, 261 | 257, 257, 257 | 0.48 | 200 to 236 |
| **2.5 ms, and at most 128 rounds** | 259, 258, 259 | 258, 257, 258 | 0.64 | 198 to 280 |
| 1 ms, and at most 256 | 259, 258, 259 | 258, 258, 258 | 0.76 | 252 to 326 |

**The cost** is a third more bytes in that row, as fewer writes merge. Going further gains nothing, since more frames raise the floor.
Below 80 ms nothing changes: 32 rounds are already closer than that.

## A wrong clock, and 64 KB writes

Both rows had missed now and then, in runs that shared the machine with other clusters. To test that, we ran them alone and beside neighbours
(etcd under a hot object, and the 64 KB row), while another process timed its own syncs. Each figure is one run's p99 of the objects' writes from region a.

| | alone | beside neighbours | beside them, with its data in memory |
| --- | --- | --- | --- |
| one clock 5 s off (target 60) | 45, 46 | 59, 72, 56 | 47, 48 |
| no clock off | | 76, 49 | 63, 45 |
| 64 KB writes (target 80) | 50, 51, 51, 51, 50, 60 | 61, 112, 78, 74, 53, 53, 52, 68, 55 | |
| the other process's p99 for a sync | 1 to 2 | 3 to 10 | |

The clock has no part in it: a right one misses as badly. The causes were the shared disk and, in the worst runs, the host withholding 2 to 4 cores.
So the fix was to the measurement, and rows now run alone. What is ours is that a write's two syncs come one after the other, so a slow disk counts twice. That is the
[price of one round trip](one-round-trip.md), and stays.

## Driftline at scale 0.1

Each server is at 1.4 to 1.5 of its two cores. The attempts are in [CPU](cpu.md) and [the collector](collector.md). To split what is left, we
alternated runs at `d9447bc` between the disk and memory. Each cell is three runs from region a:

| | reads, p99 | writes, p50 | writes, p99 |
| --- | --- | --- | --- |
| on the one disk | 72, 146, 62 | 49, 47, 47 | 99, 166, 73 |
| in memory | 67, 116, 63 | 44, 44, 43 | 71, 118, 69 |

So the median's miss is six servers on one disk, and p99 would be missed by about 10 ms with no disk at all. Some of that is the load generator's: its own collector
runs for 20 to 30 ms every 3.5 s, and it sends 2 to 7 ms late at p99. In the second run of each it was 60 ms late. That didn't recur in five runs with its collector traced, and isn't explained.

Three runs before the collector's changes were far worse: p99 of 567 and 1,053 ms, and one with 20,000 failures. The host was withholding cores in all three, so they show
how little room these servers have, and not what the changes gained.
