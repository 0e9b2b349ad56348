# Driftline at full size

Sixty servers on separate machines, 2 million objects, 40,000 connections and 300,000 operations a second.
**Theseus carries the full rate, keeps every notice, and gave no wrong answer. Its calm p99 misses the target on these machines.**

| run | target | measured | |
| --- | --- | --- | --- |
| calm | the full rate | 300,000 a second; none of 36 million failed | met |
| | p99 within 30 ms of the floor: 70 / 70 / 110 | 112-119 / 100-157 / 130-139; at half the rate, 61 / 58 / 97 | **missed** |
| | at most one core and 2 GB a server | 0.87 cores, 1.3 GB | met |
| churn | p99 within 1.25 times calm | 1.03 and 1.08 times (once 1.45 in region b); 9 times in a run where a load machine's network failed | met in 2 of 3 |
| | no 5 s window above 3 times | 1.2 and 1.7 times (by region, at most 2.8); not in that run | met in 2 of 3 |
| | no violation | none | met |
| | a replacement with notice fails no operation | 26 of 26 notices kept. In the two sound runs, one write failed that no death explains | nearly |
| big move | every 5 s window under 3 times calm | **7.6** times before a fix; then 1.9 and 2.7 (by region, 2.9 and **4.6**) | met overall since the fix |
| | aim: 1.25 times over the move | 1.28, 1.18 and 1.28 times | **missed** in 2 of 3 |
| | every drain inside its notice | 180 of 180, the slowest 57 s of 120; 110 GB moved each time | met |
| one server leaving | within 30 s, at most 1.3 times its data, from its region | 11 to 17 s; about 1.1 times, in its region | met |
| one server dying | copies restored within 20 s | 11.4 s alone; 9.9, 16.1, 16.3 and 18.8 s beside drains | met |
| bad day | nothing lost | nothing lost, and 32 of 32 notices kept; [each fault's cost](#a-bad-day) | met |
| 15, 30 and 60 servers | the highest rate a server at 60 is 85% of that at 15 | 10,000, 7,500 and 6,250 with p99 within twice its light-load figure: 62% | **missed** |
| | headroom above 300,000 | 375,000 within that p99; 450,000 with none failed and a p99 of 314 ms | |

Six hundred servers and the hour of churn are in [large-fleets-and-churn.md](../../results/large-fleets-and-churn.md).
Latencies are in ms, for regions a / b / c, whose floors are 40 / 40 / 80. A failure counts as infinitely slow.
*Calm* in a ratio is the median of the three calm runs: 127 ms over all clients, and 118 / 102 / 133.

## The set-up

Virtual machines with a tunnelled network, which adds round trips of 40, 80 and 120 ms and up to 2 ms of jitter. There are 21 five-core machines in each region, one of them spare.
Each server is confined to two cores (`taskset`, `GOMAXPROCS=2`); a newcomer with no spare machine runs on two other cores of its leaver's. The load comes from 24 machines.
TCP uses cubic and is otherwise **untuned**, the MTU is 60,000, and there is no TLS. One machine whose tunnel was known to be slow was left out.

**Most runs are shorter than the workload files say,** with the events at their usual times. The history of the hot objects and of one in
ten of the others was checked, and every object was read back. Clocks are known to within 43 ms, so a stale read inside that error, across two machines, would go unseen.

**The generators weren't the limit.** They used a fifth of their machines, and the tables give how late they sent at p99.

**The network is a large part of the latency, but not all of the miss:** a tenth of Driftline [misses the target on one machine too](one-machine.md#the-misses). Nothing has been taken out for the network.

- A server sends 155 MB/s, as 19 requests in 20 are relayed. Its machine is 2.5 cores busy, of which the server is 0.87; the rest is mostly the tunnel.
- The median is 14 to 16 ms over the floor at the full rate, and 5 ms at half of it. Under load an idle echo between two servers took 4 to 7 ms rather than 1 (at `ffe8922`), and an operation makes three such trips.
- What is ours: a garbage collection every few seconds [holds requests up](../collector.md) for as much as 45 ms.
- Most runs have an object that waits 1 to 4.5 s. The echo stalls for up to 1.5 s in the same runs, and TCP backs off on clients' connections, but we haven't traced one.

**These runs are older than those at `4d7cf3e` (`results/full-size-4d7cf3e.md` at `c008a149`).** In between, links between regions went back to TCP's usual [time to resend](../spare-connections.md#resending-sooner),
newcomers began to say that they are warming, and probes, burials, small packs and `recover` were [fixed](../bugs/earlier.md). `ecce1b4` also had [a lighter run of sixty servers](#the-last-build-sixty-servers-on-one-machine).

*Stalls* are gaps of over 200 ms in an echo that every machine sends to a neighbour 50 times a second.

## Calm, and with a server replaced every 15 s

In the order run. The last two came after the big moves, and so have their 2.2 million objects.

| run | commit | a second | p50 | p99 | p99 of all | worst 5 s | failed | cores | GB | late | stalls |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calm 1, 40 s | `826f7f3` | 299,838 | 56 / 56 / 94 | 119 / 100 / 130 | 123 | 153 | 0 | 0.87 | 1.25 | 1.5 | none |
| churn 1, 90 s | `826f7f3` | 299,932 | 56 / 57 / 95 | 103 / 100 / 145 | 131 | 148 | 252 | 0.87 | 1.24 | 1.9 | 6, to 1.0 s |
| calm 2, 40 s | `826f7f3` | 300,097 | 56 / 56 / 93 | 112 / 102 / 139 | 127 | 148 | 0 | 0.87 | 1.26 | 2.0 | 2, to 0.6 s |
| churn 2, 90 s | `826f7f3` | 299,202 | 57 / 57 / 94 | 141 / **4,571** / 144 | 1,184 | inf | **76,326** | 0.88 | 1.25 | 6.1 | 29, to 0.4 s |
| calm 3, 40 s | `4c3299f` | 299,870 | 55 / 54 / 92 | 118 / 157 / 133 | 134 | 325 | 0 | 0.85 | 1.25 | 1.3 | 1, to 0.4 s |
| churn 3, 210 s | `4c3299f` | 299,980 | 54 / 54 / 91 | 129 / 148 / 139 | 137 | 219 | 424 | 0.85 | 1.24 | 1.2 | 13, to 1.2 s |
| one leaves, one dies, 70 s | `826f7f3` | 299,926 | 57 / 57 / 93 | 139 / 173 / 166 | 155 | 210 | 202 | 0.89 | 1.27 | 2.0 | 10, to 1.0 s |

In churn 2, 76,137 of the failures were on one load machine, whose host took its CPU and whose echo stalled over and over for 30 s. Its region's seven others had none.
The other failures are writes that were under way at a server killed with no warning, and end as *outcome unknown*. A death takes 5 to 6 s to be acted on.

At `ffe8922` the same runs had a calm p99 of 145-186 / 178-254 / 179-203, missed 4 notices of 20, and took 19 to 26 s to restore copies. The [journal](../scaling-up.md) says what changed.

![Calm 3: reads' p99 by region](images/scale-calm-reads.svg)
![Churn 3: latency](images/scale-churn-latency.svg)

## The whole fleet replaced

`big-move.json`, cut to 340 or 350 s, which covers all three moves.

| run | commit | a second | p50 | p99 | p99 of all | worst 5 s | failed | cores | GB | late | stalls |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `826f7f3` | 300,000 | 60 / 60 / 95 | 144 / 158 / 178 | 162 | **965** | 1 | 0.87 | 1.24 | 2.1 | 32, to 1.5 s |
| 2 | `4c3299f` | 299,987 | 57 / 57 / 92 | 142 / 152 / 153 | 149 | 238 | 7 | 0.85 | 1.21 | 1.6 | 31, to 1.1 s |
| 3 | `4c3299f` | 299,960 | 56 / 55 / 92 | 165 / 165 / 158 | 162 | 339 | 14 | 0.84 | 1.21 | 1.4 | 37, to 1.0 s |

| run | worst 5 s by region | regions drained in, s | copied within regions, across them |
| --- | --- | --- | --- |
| 1 | 292 / 727 / 1,561 | 57, 54, 36 | 108.5 GB, 6.5 |
| 2 | 223 / 292 / 269 | 55, 54, 47 | 109.0 GB, 2.7 |
| 3 | 276 / 468 / 258 | 55, 55, 51 | 109.8 GB, 1.8 |

In run 1 a region's clients all [landed on its first newcomers](../pacing.md#when-a-whole-region-leaves), and the leavers had been told to expect 30 s of notice rather than 120.
The 22 failures are out of 309 million operations. Five fell in a drain, and none was traced.

**Run 2's report says FAIL, through a mistake of ours.** It followed a run with fewer objects, which stamps the hot objects' values with other numbers. So 22 reads of those values, all begun in the
first 22 ms, were called corrupt. Checked again with them as the objects' starting values, the history has no violation.

![Big move 3: latency](images/scale-big-move-latency.svg)
![Big move 3: traffic between servers](images/scale-big-move-traffic.svg)

## A bad day

The whole of `bad-day.json` at `4c3299f`, on 2.2 million objects. It was atomic, and every object was read back. Routine replacements go on beneath the faults:
all twelve drained in 18 s or less. Of 108 million operations 2,005,773 failed, and the echo stalled 39 times, for up to 1 s.

| at, s | fault | failed: its clients, others | slowest success, s: its clients, others | and |
| --- | --- | --- | --- | --- |
| 10 | a hot replica restarts | 88, 152 | 0.6, 0.7 | copies whole in 4.9 s |
| 40 | a hot replica is frozen for 20 s | 4,545, 162 | 2.6, 4.5 | |
| 80 | a server is 500 ms slow for 20 s | 0, 1 | 1.7, 1.7 | p99 of all is 550 ms meanwhile, as its clients are 1.7% |
| 120 | a hot replica comes back with an old disk | 6, 122 | 0.5, 1.9 | copies whole in 13.5 s |
| 160 | a server comes back with an empty disk | 71, 50 | 0.5, 1.2 | copies whole in 13.0 s |
| 200 | a hot replica is cut off for 15 s | 773, 334 | 4.9, 1.2 | |
| 240 | region c is cut off for 20 s | 1,999,465, 0 | 4.4, 0.6 | |
| 290 | all of region a leaves, with 60 s of notice | 0, 1 | 2.1, 2.1 | drained in 44.5 s |

![A bad day: latency](images/scale-bad-day-latency.svg)

## The highest rate

Calm, 15 s at each rate, one run each, at `3b0cacd` (15 and 30 servers) and `826f7f3`, which differ in no server code. Objects, clients and the hot objects' rates are in proportion.
Twice the p99 at a light load is 181 ms. Objects were read back only after each size's last step.

| servers | a second, each | a second | p50 | p99 | p99 of all | worst 5 s | failed | cores | GB | late | stalls |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 15 | 2,500 | 37,502 | 45 / 45 / 84 | 61 / 55 / 94 | 90 | 91 | 0 | 0.70 | 1.26 | 1.1 | 1, to 0.3 s |
| 15 | 5,000 | 75,139 | 49 / 51 / 88 | 74 / 79 / 110 | 102 | 105 | 0 | 0.91 | 1.25 | 1.0 | none |
| 15 | 6,250 | 94,043 | 51 / 54 / 91 | 91 / 103 / 134 | 118 | 123 | 0 | 0.99 | 1.25 | 1.0 | 3, to 0.3 s |
| 15 | 7,500 | 112,798 | 54 / 55 / 93 | 97 / 101 / 148 | 130 | 135 | 0 | 1.02 | 1.25 | 0.9 | none |
| 15 | 8,750 | 131,553 | 57 / 61 / 97 | 127 / 137 / 162 | 147 | 159 | 0 | 1.07 | 1.25 | 0.9 | none |
| 15 | **10,000** | 150,273 | 64 / 70 / 102 | 151 / 185 / 187 | 177 | 192 | 0 | 1.13 | 1.26 | 1.1 | 1, to 0.2 s |
| 30 | 2,500 | 75,164 | 45 / 45 / 85 | 58 / 58 / 94 | 90 | 91 | 0 | 0.71 | 1.26 | 1.0 | 1, to 0.2 s |
| 30 | 5,000 | 150,186 | 53 / 53 / 92 | 105 / 86 / 133 | 121 | 127 | 0 | 0.89 | 1.26 | 0.9 | none |
| 30 | 6,250 | 187,649 | 59 / 58 / 99 | 115 / 104 / 321 | 207 | 300 | 0 | 0.96 | 1.25 | 0.9 | 1, to 0.3 s |
| 30 | **7,500** | 225,104 | 64 / 62 / 103 | 137 / 128 / 206 | 173 | 199 | 0 | 1.00 | 1.26 | 1.0 | 1, to 0.7 s |
| 30 | 8,750 | 262,562 | 76 / 70 / 108 | 182 / 151 / 294 | 216 | 273 | 0 | 1.06 | 1.26 | 1.1 | none |
| 60 | 2,500 | 150,137 | 45 / 45 / 85 | 61 / 58 / 97 | 91 | 92 | 0 | 0.71 | 1.27 | 0.9 | none |
| 60 | 5,000 (calm 1) | 299,838 | 56 / 56 / 94 | 119 / 100 / 130 | 123 | 153 | 0 | 0.87 | 1.25 | 1.5 | none |
| 60 | **6,250** | 375,235 | 65 / 66 / 101 | 164 / 127 / 152 | 150 | 157 | 0 | 0.92 | 1.27 | 2.6 | none |
| 60 | 7,500 | 450,081 | 82 / 81 / 113 | 258 / 221 / 417 | 314 | 345 | 0 | 1.03 | 1.27 | 5.3 | 3, to 0.2 s |

A server's CPU at a given rate is the same at every size. What grows is the share that it relays, and the number of peers that its messages are split among,
which these machines' tunnel pays for by the packet. [Two attempts](../scaling-up.md#the-rate-a-server-at-sixty) to send fewer packets gained nothing.

## Six servers: `--scale 0.1`

This is far harsher than full size. Each server takes 8,600 operations a second, a drain moves half of its region's data, and any two
servers in different regions share a quarter of all shards. One late drain beside a death destroys majorities, and **until `d9447bc` that happened in most runs
on these machines,** the baseline's included. The cause was [TCP's window](../spare-connections.md).

Each run below is the whole workload, on the same kind of machines. All were atomic, and read back all 200,004 objects, unless the row says otherwise.

| workload | commit | notices kept | copies restored, s | p99 of all, worst 5 s | failed |
| --- | --- | --- | --- | --- | --- |
| `driftline` | `4202402`, two runs | 8 and 11 of 40 | **majorities lost** | | over a million |
| | `6ded228` | 40 of 40, in 9 to 15 s | 11.4, 11.8, 13.1, 17.3, **23.3** | 176, **3,154** | 1,659 of 31 million; about 1,200 at the five deaths |
| `bad-day` | `c599cb5` | 13 of 14 | 39 | | 142,271 of 18.6 million |
| | `2d45a3b` | 11 of 14 | **960 objects lost** | | 253,100 |
| | packs, before spare connections | 12 of 14 | 38, 77 | | 301,689 |
| | `3b0cacd` | 14 of 14, in 12 to 26 s | 22.0, 24.5 | 1,421 | 110,901, of which 93,385 in the cut-off region |
| | `6ded228` | 14 of 14, in 8 to **29 s** | 28.8, 22.5 | 961 | 92,603, of which 87,618 |
| | `6ded228`, on one shared machine and disk | 14 of 14, in 13 to 21 s | 20.1, 31.3 | 895 | 92,276, of which 80,836 |

The bad day takes a second disk 40 s after the first, so the margin is 11 to 20 s. At this load a server's tunnel is nearly full and drops packets in bursts:
nine calm runs had a median of 46 / 46 / 86, and a p99 anywhere from 102 to 539 ms.

![Driftline at a tenth, whole: latency](images/scale-tenth-latency.svg)

## The last build: sixty servers on one machine

This is no stand-in for full size. It has all of `driftline.json`'s servers, hot objects, events and 600 s, but 300,000 objects, 10,000 clients and 40,000 operations
a second, with emulated delays, 32 shared cores and memory for disks. One run, at `ecce1b4`:

```sh
theseus bench driftline --set objects=300000 --set ops_per_s=16000 --set clients=10000 --server-cores 2
```

| | |
| --- | --- |
| checked | 25 million operations and every object: atomic, and nothing lost |
| p50; p99; worst 5 s over all regions | 44 / 44 / 84; 101 / 87 / 126; 171 |
| drains | 40 of 40 kept their notice, in 5.2 to 8.5 s |
| five deaths with no warning | copies restored in 7.2 to 9.8 s |
| failures | 481 of 24 million, all writes of unknown outcome around those deaths |
| longest stall of an object | 4.8 s, at a death |

No operation that succeeded around that death took over 0.5 s, so the stall was one that failed. From the code, a write that was relayed to the dead server waits until gossip gives that server up.

## An hour of deaths, on four cores

`TestTheDeadLoseTheirSeatsInALargeFleet -fleet 1h` ran twice at `f84ebdee`, and **failed both times.** Its sixty servers had four cores, and kept them about 92% busy.

| run | lasted | servers ended | longest that the dead kept a seat, until then |
| --- | --- | --- | --- |
| on cores that other clusters used too | 5 minutes | 22 | 8.8 s |
| with a higher priority, on a busy machine | 49 minutes | 275 | 22.8 s; the next was 15.0 |

Both ended in the same way. Just after a server had gone, running servers ceased to hear each other, and some answered no client's hello. In the second run, all sixty were logged as silent by some peer.
So shards had no majority in reach, a dead server kept its seats, and after 90 s the test gave up. No shard had lost a second member, by the test's own plan, but the histories were never checked.

We infer that repair took the last of the CPU, and that retries then kept it. That is not proven, nor do we know whether the cluster would have recovered. The hour is still to be run with more cores.

## Power cuts

All the servers' machines lost power at once, three times, dropping what had not been synced. Six to nine servers on three-core machines, at
about `867afbe`, were taking 34,000 operations a second on 40,000 objects, 13,000 of them writes. A server had been told to leave, and another had joined,
3 to 5 s before. The load ended before they were started again, so nothing overwrote what was acknowledged. Nobody did anything but start them.

| cut | handovers under way | operations checked | objects read back | violations or lost writes |
| --- | --- | --- | --- | --- |
| 1 | 11 | 515,871 | all 40,004 | 0 |
| 2 | 29 | 515,871 | all 40,004 | 0 |
| 3 | 50 | 515,871 | all 40,004 | 0 |

Each time every object had been read within about 10 s of the restart. The cluster settled afterwards, with no disk set aside.

## Repeating it

[benchmarking.md](../../docs/benchmarking.md#on-several-machines) has the whole recipe. On every machine, `sysctl net.ipv4.tcp_congestion_control=cubic`.
With `$HOST` and `$LOAD` as there, but 21 slots, `--server-cpus 3,4` and `--sample 10`, add to both:

| run | workload | flags |
| --- | --- | --- |
| calm | `driftline` | `--calm --duration 40s --set warmup_s=10 --seed N` |
| churn | `driftline` | `--duration 90s --set warmup_s=8 --seed N`, and `--server-cpus 1,2` for the newcomers |
| big move | `big-move` | `--duration 340s --set warmup_s=10 --seed N`, likewise; preload it, and start the servers with it so that they know its notice |
| bad day | `bad-day` | `--set warmup_s=5 --set objects=2200000` |
| a rate R, on a share S of the servers | `driftline` | `--scale S --calm --duration 15s --set warmup_s=5`, with `ops_per_s` 0.92 R, `hot.0.writes_per_s` R/150 and `hot.0.reads_per_s` R/75 |

`theseus bench merge --svg DIR` draws the plots. For the stalls, run `theseus bench echo`; its report covers the load machines only.
