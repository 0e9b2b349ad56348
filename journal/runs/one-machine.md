# One machine: Theseus, the baseline and etcd

How Theseus compares with its first, two-phase version ([the baseline](baseline.md), commit `4202402`) and with etcd, on one machine.
For separate machines and the full size, see [60 servers](sixty-servers.md); for long churn and large fleets, see
[the fleet](../../results/large-fleets-and-churn.md).

![p99 by region for Theseus, the baseline and etcd](images/p99-by-region.svg)

## Against the targets

The **floor** is the round trip to the nearest majority: 40, 40 and 80 ms from regions a, b and c.
Latencies are in ms from a / b / c, for the slowest kind of operation in the **worst** of three runs. Every run is in `results/one-machine-runs.md` at `c008a149`.

| what | target | Theseus | baseline | etcd | |
| --- | --- | --- | --- | --- | --- |
| calm `handover.json`, p50 | 46 / 46 / 86 | 44 / 44 / 85 | 84 / 84 / 164 | 162 / 82 / 230 | met |
| the same, p99 | 60 / 60 / 100 | 55 / 55 / 96 | 89 / 89 / 168 | 247 / 143 / 339 | met |
| calm `driftline.json --scale 0.1`, p50 | 46 / 46 / 86 | 47 / 47 / 88 | 101 / 100 / 179 | failed | **missed in 2 of 3** |
| the same, p99 | 60 / 60 / 100 | 76 / 76 / 113 | 280 / 259 / 316 | failed | **missed** |
| objects written 2 to 200 times a second, p50 | 46 / 46 / 86 | 44 / 43 / 84 | 84 / 84 / 164 | 135 / 68 / 196 | met |
| the same, p99 | 60 / 60 / 100 | 46 / 50 / 88 | 89 / 88 / 166 | 183 / 93 / 265 | met |
| at 20 a second with one clock 5 s off (the others use none), p50 | 46 / 46 / 86 | 43 / 43 / 83 | – | – | met |
| the same, p99 | 60 / 60 / 100 | 45 / 45 / 86 | – | – | met |
| least share of a hot object's reads that return one region's writes | 20% | 26% | 0% | 25% | met |
| one object, 20,000 writes and 50,000 reads a second, p99 | 80 / 80 / 160 | 55 / 56 / 100 | 96 / 95 / 139 | failed | met |
| one object, 2,000 writes a second of 64 KB, p99 | 80 / 80 / 160 | 49 / 48 / 89 | 90 / 90 / 135 | failed | met |
| bytes between regions over two copies, in calm runs with no failure | 1.25 | 1.14 | 1.23 | 1.39 | met |
| a server killed, frozen or slowed: other clients' slowest success | 500 | 583 | 467 | 3,855 | met if killed or frozen; [**missed** if slowed](#one-server-killed-frozen-or-slowed) |
| the same: their failed reads and writes in a run | no reads | 0 and 1 | 0 and 0 | 0 and 3,466 | met |
| highest rate with p99 within twice its light-load figure | twice etcd's | 80,000 | 50,000 | 20,000 | met |
| CPU for an operation at that rate | two thirds of etcd's | 59 µs | 96 µs | 229 µs | met |
| regions 5 ms apart, p50 | 11 | 8 | 13 | 28 | met |
| the same, p99 | 25 | 13 | 19 | 47 | met |
| regions 240 ms apart plus jitter, p50 (an echo takes 256) | 262 | 258 | 511 | 858 | met |
| the same, p99 (an echo takes 259) | 279 | 265 | 519 | 1,135 | met |
| five copies, p99 | the baseline's | 50 / 50 / 92 | 98 / 98 / 176 | 196 / 106 / 306 | met |
| 10,000 watchers: age at p99, and events a second | 250, and 30 | 127, and 30 | | | met |
| the same: writers' p99 over what it is unwatched | 1.25 | 1.6 to 2.05 | | | **missed** |

The rows about particular objects give those objects' latencies. The jitter is up to 20 ms, and no frame may pass another, so a
busy link's floor is [measured with an echo](../speed-targets.md#regions-240-ms-apart).

*Failed* means that the percentile fell on failed operations. etcd's three members loaded Driftline's objects, and then completed no
measured operation in any run. It failed most of the small hot object's, and of the large one's in one run of three.

### The misses

- **Driftline at scale 0.1.** Its six servers each take 8,600 operations a second on 1.45 of their two cores, and share one disk. With the data in
  memory the median is met, and p99 is still about 10 ms over ([journal](../speed-targets.md#driftline-at-scale-01)). The attempts are in
  [CPU](../cpu.md) and [the collector](../collector.md).
- **A slowed server.** A write that was offered to it just as it slowed, and was then overtaken, waits for its verdict and succeeds at about 580 ms.
  Giving up sooner meets the target by failing that write instead, and [we chose the late success](../speed-targets.md).
- **Watchers.** Neither of [two attempts](../speed-targets.md) helped. Most of the miss is the load generator's. The rest
  comes with each server's 25,000 socket writes a second, and is still over the target.

## Rising rates

Three servers, with Driftline's mix over 20,000 objects. Each cell is the median of three runs: p99 over all operations, and CPU for each.
Each system climbed until its p99 was over twice its light-load figure (bold).

![p99 against rate for the three systems](images/p99-by-rate.svg)

| operations a second | Theseus | baseline | etcd |
| --- | --- | --- | --- |
| 300 | 84 ms, 1,470 µs | 164 ms, 2,523 µs | 244 ms, 1,552 µs |
| 10,000 | 85 ms, 255 µs | 165 ms, 331 µs | 316 ms, 354 µs |
| 15,000 |  |  | 484 ms, 287 µs |
| 20,000 | 88 ms, 180 µs | 168 ms, 204 µs | 429 ms, 229 µs |
| 25,000 |  |  | **625 ms**, 205 µs |
| 30,000 | 90 ms, 135 µs | 169 ms, 142 µs |  |
| 40,000 | 94 ms, 104 µs | 184 ms, 114 µs |  |
| 50,000 | 109 ms, 87 µs | 208 ms, 96 µs |  |
| 60,000 | 114 ms, 77 µs | **347 ms**, 83 µs |  |
| 70,000 | 151 ms, 66 µs |  |  |
| 80,000 | 144 ms, 59 µs |  |  |
| 90,000 | **182 ms**, 53 µs |  |  |

The top rungs aren't safe rates. Theseus held every run up to 50,000, and two of three from there to 80,000. At 60,000 and at 80,000 the third failed
5,238 and 178,691 operations, while the host withheld 2 to 4 cores. etcd held every run up to 10,000, and the baseline up to 40,000.

CPU for an operation falls with the rate in all three, as wake-ups are shared. **At the same rate Theseus uses 0.72 to 0.79 of etcd's**, which is
over two thirds; at the two peaks it is 0.26. On calm `handover.json` its nine servers together use a little more than etcd's three.

## One server killed, frozen or slowed

Region b's server, which is etcd's leader, is out for 6 s of a 9 s run, at 11,000 operations a second on 5,000 objects.
Each cell is the range of three runs: the other clients' slowest success in ms; their failed writes; the failures of that server's own clients.

|  | Theseus | baseline | etcd |
| --- | --- | --- | --- |
| killed | 363 to 368; 0; 40 to 94 | 361 to 380; 0; 60 to 73 | 2,548 to 3,352; 2,334 to 3,466; 14,519 to 17,452 |
| frozen | 364 to 382; 0 to 1; 321 to 345 | 366 to 377; 0; 358 to 372 | 2,613 to 3,855; 2,561 to 3,252; 13,910 to 18,420 |
| slowed | 581 to 583; 0; 0 | 463 to 467; 0; 0 | 2,757 to 2,873; 0; 0 |

None of Theseus's reads failed. The few writes that other clients can lose are the price of one round trip: offered to the
server that failed and then overtaken, they end as *outcome unknown*. With three servers nothing is relayed.

**With a slowed server the target is missed** by about 80 ms, and by more in a larger cluster. A write that has been relayed to it can go nowhere else, and succeeds after 0.5 to 1.7 s.
Relays turn away within about 120 ms, and stay away while it is slow. With 6 or 9 servers at 4,000 operations a second, that was 3 to 14 writes in each of 18 faults;
nothing failed, and no read took over 500 ms ([journal](../speed-targets.md#writes-that-are-relayed-to-a-slow-server)).

## While servers are replaced

Driftline at [full size](sixty-servers.md) and at [a tenth](sixty-servers.md#six-servers---scale-01), the big move and the bad day were run on separate machines:

| full size, at `826f7f3` and `4c3299f` | target | measured | |
| --- | --- | --- | --- |
| calm, p99 | 70 / 70 / 110 | 112-119 / 100-157 / 130-139 | **missed** |
| a server replaced every 15 s: p99 and the worst 5 s, over calm | 1.25 and 3 times | 1.03 and 1.2; 1.08 and 1.7; one run spoilt by a load machine | met in 2 of 3 |
| the whole fleet replaced: the same | 1.25 and 3 times | 1.28 and 7.6 before a fix; then 1.18 and 1.9; 1.28 and 2.7 | partly |
| notices kept; writes lost; wrong answers | all; none; none | 238 of 238; none; none | met |

## The last build, beside the baseline

`ecce1b4` is the last change to the servers. It and the baseline took turns, three runs each. Latencies are the worst of the three, and that file has each.

| `handover.json` with its replacements, 60 s | baseline | Theseus |
| --- | --- | --- |
| p99 over all operations, each run | 163, 163, 163 | 90, 87, 87 |
| writes, p50 | 85 / 85 / 164 | 44 / 44 / 84 |
| writes, p99 | 95 / 96 / 179 | 54 / 54 / 95 |
| reads, p99 | 49 / 48 / 89 | 49 / 50 / 90 |
| hot writes, p99 | 93 / 92 / 139 | 53 / 54 / 99 |
| hot reads, p99 | 53 / 53 / 98 | 54 / 54 / 96 |
| CPU for an operation, µs | 809 to 835 | 619 to 625 |
| slowest drain in each run, s | 3.1, 3.1, 2.8 | **4.1, 4.3, 4.5** |
| notices kept | 45 of 45 | 45 of 45 |
| failures; violations or lost writes | 0; none | 0; none |

Against the target of 1.25 times calm, the slowest kind's p99 of 54 / 54 / 99 is at most 1.18 times that of the best calm run, 46 / 46 / 87.

| calm, 20 s, the slowest kind | target | baseline | Theseus | |
| --- | --- | --- | --- | --- |
| `handover.json`, p50 | 46 / 46 / 86 | 84 / 84 / 164 | 44 / 44 / 85 | met |
| the same, p99 | 60 / 60 / 100 | 90 / 90 / 170 | 47 / 47 / 88 | met |
| `driftline.json --scale 0.1`, p50 | 46 / 46 / 86 | 101 / 103 / 180 | 49 / 49 / 89 | **missed** |
| the same, p99 | 60 / 60 / 100 | 180 / 180 / 256 | 126 / 138 / 188 | **missed** |

That last figure is far above `eff97fd`'s at the top of this page, so the two builds then took turns, five runs each. They don't differ: p99 over all operations was
96 to 100 for the last build, and 95 to 157 for `eff97fd`. In the 157 the generator sent 74 ms late at p99. Its lateness in the run above wasn't kept.

## Set-up

This is for the comparisons; the runs of Driftline with replacements name their own. Theseus is `eff97fd`, except under *the last build*.
The watchers' figures are the worst of five runs on earlier builds.
The machine is a 32-core virtual one (AMD EPYC) that ran nothing else (though its host did), with one disk of 315 MB/s for all servers.
Each server is a process with two pinned cores, and syncs its writes. Delays are emulated. [What etcd is given](../../compare/README.md) is listed with the script.

- **The runs are short,** as below. They can miss what builds up over minutes, such as compaction.
- The systems took turns, three runs each. One cluster ran at a time, except for `warm-2` beside `warm-20`: [busy neighbours spoil the tail](../speed-targets.md#a-wrong-clock-and-64-kb-writes).

```sh
compare/run.sh -x warmup_s=2 -d 10s warm-2 warm-20 warm-200 hot-fair hot-small near far five-copies
compare/run.sh -x warmup_s=2 -d 15s calm-handover hot-large
compare/run.sh -x warmup_s=2 -d 15s -s current clock-ahead clock-behind
compare/run.sh -x warmup_s=5 -d 15s calm-driftline
compare/run.sh -x warmup_s=2 -d 9s -x objects=5000 -x events.0.at_s=1 -x events.0.for_s=6 killed frozen slowed
compare/run.sh -x warmup_s=3 -d 6s -r "10000 15000 20000 25000 30000 40000 50000 60000 70000 80000 90000" ladder
compare/run.sh -x warmup_s=3 -d 60s -s "current baseline" workloads/handover.json
compare/run.sh -x warmup_s=5 -d 20s -s "current baseline" calm-handover calm-driftline
go run ./cmd/theseus bench watch --duration 8s
```

Without `-d` and `-x`, the runs have their full length.
