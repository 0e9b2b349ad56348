# Adds and compare-and-swap

Unless it says otherwise, every run here shared a 32-core machine with other work, at a load average of 30 to 150. Medians and totals can be trusted.
Tails are too high by an unknown amount, but the scoreboard has since been [run on a machine of its own](side-by-side.md#the-scoreboard). Latencies are in ms, from regions a / b / c.

## The scoreboard

2,000 adds a second from 300 writers, with a replacement every 12 s and silent deaths at 35 and 83 s. The background was cut to a tenth:

```sh
theseus bench scoreboard --duration 90s --set objects=6000 --set ops_per_s=900 --server-cores 2
```

| commit | add p50 | add p99 (target 70 / 70 / 110) | longest stall of any object (target 1,000) |
| --- | --- | --- | --- |
| `9931d16`, calm, 15 s | 90 / 90 / 130 | 108 / 109 / 145 | |
| `9931d16` | 90 / 90 / 130 | 400 / 456 / 600 | 1,001 |
| `9931d16` | 93 / 93 / 133 | 452 / 470 / 535 | 796 |
| `69cba4d` | 92 / 92 / 132 | 429 / 486 / 653 | 1,045 |
| `69cba4d` | 90 / 90 / 130 | 390 / 431 / 521 | 693 |
| `5f6502c`, at a load of up to 148 | 97 / 98 / 137 | 879 / 1,069 / 1,192 | 1,282 |
| `5f6502c` | 96 / 96 / 136 | 390 / 425 / 491 | 863 |

In every run the total was exact (190,384 adds in 95 s), and no operation failed. The latency target is missed even in calm, because
an add takes two round trips. The rest of the tail is handovers and deaths: see [the journal](../read-modify-write.md#measured).

etcd, on the same workload with no events, for 12 s: **105 adds landed, and 19,831 of the 19,904 that were timed failed.** It has no arithmetic, so each add is a
read and then transactions until one wins, and only one can win in each round trip. The retries also raised its plain reads' median to 290 to 580.

At a tenth of that rate, on three shared cores, etcd still failed 1,483 of 1,642 adds.

### Two attempts on the tail

These ran in turn on a 32-core machine of their own. Each run has three replacements and one silent death, and the seed picks the victim.
The run is a third as long as the file's, so a death weighs half as much again. The builds are `5fb6b39`, and that with `d8f3a0d` (first attempt) and also `7580bf7` (second).

```sh
theseus bench scoreboard --seed N --duration 41s --set warmup_s=2 --set objects=6000 --server-cores 2
```

| seed, victim's region | build | add p50 | add p99 (target 70 / 70 / 110) | longest stall of any object (target 1,000) | cores waited for their host, s |
| --- | --- | --- | --- | --- | --- |
| 1, c | before | 105 / 106 / 145 | 183 / 175 / 382 | **1,337** | 332 |
| | first | 97 / 97 / 137 | 224 / 216 / 715 | 903 | 760, with the next |
| | second | 113 / 114 / 153 | **171 / 164 / 284** | 738 | |
| 2, a | before | 108 / 108 / 147 | 310 / 263 / 226 | 760 | 428 |
| | first | 91 / 91 / 131 | 276 / 221 / 206 | 741 | 71, with the next |
| | second | 89 / 90 / 129 | **215 / 174 / 177** | 729 | |
| 3, b | before | 90 / 90 / 130 | 439 / 460 / 386 | 788 | 1 |
| | first | 90 / 90 / 130 | 368 / 417 / 437 | 796 | 1, with the next |
| | second | 89 / 90 / 129 | **257 / 298 / 280** | 901 | |

Only seed 3 had a quiet host, so the other two compare less well. Every total was exact, and nothing failed. In every run the object with the longest stall was a plain one, not the counter.

## What plain reads and writes pay

`abf0727` is the commit before updates, and `5e6bcec` added them to the core, the store and the wire. They ran in turn, four times each, on a quiet 32-core machine of their own.
The frontends' part (`8d8a747`) came later, among other work, and is not in this pair.

```sh
theseus bench handover --calm --duration 8s --set warmup_s=2 --set objects=5000 --server-cores 2
theseus bench targets/mix --duration 6s --set warmup_s=2 --set objects=5000 --set ops_per_s=25000 --server-cores 2
```

| workload | figure | before | after | change of the median (target: within 3%) |
| --- | --- | --- | --- | --- |
| calm `handover.json` | p50 | 43.9, 43.4, 43.4, 43.6 | 43.4, 43.4, 43.4, 43.6 | -0.2% |
| | p99 | 90.4, 86.3, 86.3, 86.8 | 86.8, 86.3, 86.8, 86.8 | +0.3% |
| | CPU, µs an operation | 513, 495, 481, 530 | 491, 467, 492, 508 | -2.5% |
| `mix` at 25,000 a second | p50 | 47.0, 43.9, 43.6, 43.9 | 43.6, 43.6, 46.0, 43.9 | -0.3% |
| | p99 | 102.7, 88.8, 86.8, 94.0 | 87.8, 86.8, 105.2, 88.3 | -3.7% |
| | CPU | 189, 177, 172, 182 | 181, 177, 199, 183 | +1.4% |

Runs of one build differ by more than the builds do. So the 12% more CPU that was measured at `f86dcc1`, against `4d7cf3e`, does not come from this commit. It has [since gone](side-by-side.md#against-the-release-before).

## Swaps

One run of 20 s each. Theseus was at `cf0dd6d`.

| | Theseus | etcd |
| --- | --- | --- |
| `targets/swap-cold`: p50 with no rival (target: two round trips, or 80 / 80 / 160) | 84 / 84 / 164 | 83 / 42 / 123 |
| `targets/ball`: p99 with 50 rivals (target 500) | 94 / 96 / 136 | 100 / 72 / 133 |
| `targets/ball`: each region's swaps that won | 7.7% / 7.7% / 0.0% | 0.3% / 17.2% / 0.1% |

In `TestOneOfFiftyRivalsWinsTheBall -full`, each of 100 rounds had one winner, and the slowest answer took 329. Region a won 99 of them.
So at that commit, the far region starved in both systems.

At `c79e136`, with [turns in the agreed state](../read-modify-write.md#the-first-turns-were-fair-only-by-luck), one run of each on four cores of a busy machine gave:

| | Theseus |
| --- | --- |
| `targets/swap-cold`: p50 with no rival | 86 / 87 / 167 |
| `targets/ball`: p99 with 50 rivals | 202 / 172 / 202, and 304 at p99.9 |
| `targets/ball`: each region's swaps that won | 5.2% / 4.7% / 3.5% |

The p99 was 151 / 150 / 133 with the first, shorter turns.

## Expiry

In `TestObjectsExpireOnTimeThroughFaults -full`, with 3 and 5 copies, a watcher in region c saw each object go at most 255 after its time
during a handover, 455 during a restart, and 504 during a silent death.

### A mass expiry

`go test ./test/outside -long -run NobodySees -v` has 100,000 objects fall due within 0.2 to 0.4 s, on three servers 1 ms apart. Five places of 1,000 are watched.
At the end of that time it starts 100 reads and conditional puts, the reads of ten places, and a listing of everything. Times are in seconds from the first object's time.

| build | machine | the last watcher heard | the listing ended, empty | other calls |
| --- | --- | --- | --- | --- |
| before sweeps | | the last object went after 9, and could be read until then | | |
| `7580bf7` | eight quiet cores | 0.93 | 2.6 | all found it gone |
| `7580bf7` | three shared cores, for the client too | 1.1; 2.9 | 2.9; 3.8 | **in the second run, reads were refused as unavailable** |
| a smaller window | the same | 0.9; 1.9; 1.6 | 3.3; 3.0; 3.1 | all found it gone |
| and places that wait for the sweep | the same | 1.1; 2.6; 0.7; 2.6 | 3.9; 3.2; 3.4; 3.5 | all found it gone |

With those calls put off by 5 s, watchers on the three shared cores heard after 0.6, in one run.

### Reads that hasten the sweep

The same test, with 40 s for the writes, and with the three servers and the client all on the stated cores of a busy machine. The builds took turns.
On two cores 79,000 to 91,000 objects were written in time, and on one 44,000 to 54,000. One in twenty was watched. Times are from the first object's time, and the last fell due up to 0.8 s later on two cores, and 1.4 s on one.

| build | cores | the last watcher heard, in each run | the listing ended | runs in which calls were refused |
| --- | --- | --- | --- | --- |
| `9276a6b` | 2 | 3.3; 3.6; 5.9; 6.4 | 7.4 to 8.4 | 1 of 4 |
| `c79e136` | 2 | 0.41; 0.42; 0.49 | 5.4 to 7.8 | 0 of 3 |
| `9276a6b` | 1 | 5.3; 6.0; 7.1; 7.4 | 8.5 to 10.6 | 2 of 4 |
| `c79e136` | 1 | 0.48; 0.67; 0.71; 0.86; 0.88; 0.91; 0.91; 1.9; 3.5 | 7.3 to 10.7 | 1 of 9 |
| the same, with counters compiled in, four runs side by side | 1 | 0.45; 0.58; 1.2; 1.3; 1.7; 2.0; 2.1; 3.5 | 7.9 to 10.4 | 0 of 8 |
