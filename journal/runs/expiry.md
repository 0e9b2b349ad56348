# Expiry and tombstones

One machine, which other work kept busy. Round trips of 40, 80 and 120 ms are emulated. Times are in ms unless a unit is given.

## A place that takes 2,000 short-lived objects a second

`go test ./test/faults -run PileUp -flood 10m -v`, at `783adf5`. Every name is new and lives for a second. Each region has a watcher. No call failed, of 1.2 million puts.
The figures are of one server, and of the 20 s before each time. Pairs are p50 / p99, and the floor for a put or a read is 40.

| at, s | tombstones | MB | CPU so far, s | put | a read of another shard | a watcher hears, after the object's time | `GetPlace` | `List` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 60 | 44857 | 202 | 40 | 62 / 144 | 53 / 107 | 227 / 386 | 2065 | 5996 |
| 120 | 51981 | 197 | 85 | 56 / 154 | 48 / 119 | 220 / 368 | 1880 | 5185 |
| 180 | 50780 | 204 | 133 | 50 / 113 | 45 / 83 | 198 / 327 | 1586 | 4256 |
| 240 | 49192 | 202 | 181 | 47 / 79 | 43 / 62 | 192 / 290 | 1239 | 4135 |
| 300 | 47924 | 210 | 228 | 47 / 65 | 42 / 56 | 195 / 292 | 1190 | 4249 |
| 360 | 46632 | 212 | 275 | 46 / 62 | 42 / 55 | 182 / 286 | 1157 | 4004 |
| 420 | 45291 | 208 | 321 | 45 / 61 | 42 / 53 | 184 / 293 | 1125 | 3719 |
| 480 | 44113 | 202 | 365 | 46 / 72 | 42 / 55 | 189 / 288 | 1113 | 3722 |
| 540 | 42571 | 217 | 415 | 52 / 138 | 45 / 76 | 205 / 325 | 1172 | 3907 |
| 600 | 41368 | 221 | 463 | 49 / 81 | 44 / 65 | 196 / 311 | 1165 | 3769 |

The same run passed on an idle machine with 8 cores, and ended with 49,584 tombstones and 221 MB.
An earlier try, before listings waited for sweeps, had a put refused as overload after 28 s. The machine's load average was then about 120, on 32 cores.

**A run at `0485dac` failed after 582 s,** when one put was refused as overload. The load average was near 100 then, and the put's p99 had risen to 660. Until then the run was level:
37,000 to 70,000 tombstones, and 154 to 181 MB from the first minute on.

In a shard of a million names, one page of an index took 3.3 ms, of a comparison 2.6 ms, and of a GC's search 2.0 ms, at the median. Their p99 was at most 6.5 ms.

## A put with a time to live

`three-servers.json` with 3,000 operations a second, 80% of them puts of 64 to 256 bytes to 5,000 objects, for 12 s. `ttl_ms` is 5,000. The builds took turns on ten reserved cores.

| build | put | p99 in regions a / b / c, in each run | CPU for an operation, µs | bytes between regions |
| --- | --- | --- | --- | --- |
| `3e2f15d` | plain | 58 / 57 / 97; 78 / 79 / 122; 64 / 64 / 103 | 471; 541; 628 | 645 to 660 |
| `3e2f15d` | with a time to live | 59 / 59 / 99; 61 / 61 / 102; 77 / 75 / 114 | 440; 574; 609 | 685 to 698 |
| `0485dac`, with TLS | plain | 63 / 63 / 112; 56 / 55 / 99; 56 / 56 / 99 | 600; 388; 467 | 648 to 657 |
| `0485dac`, with TLS | with a time to live | 59 / 58 / 100; 57 / 56 / 98; 58 / 58 / 104 | 642; 424; 652 | 699 to 712 |
| `417efe0` | with a time to live | 313 / 268 / 272; 313 / 268 / 272; 354 / 313 / 301 | 1,059; 1,197; 1,107 | 3,060 to 3,130 |

In each build the two kinds' median p99s are within 5%. At `0485dac` a time to live cost 7, 9 and 40% more CPU in the three pairs, which includes its deletes. Single runs differ by up to a fifth, either way.

## A mass expiry

`TestNobodySeesAnObjectAfterItsTime -long`, with the three servers and the client all on the stated cores. Puts are now quick enough that the test writes all its 100,000 objects, and that they fall due
within 0.2 s. So it is a harder test than the one that `417efe0` can be given.

| build | cores | objects, and due within | the last watcher heard, in each run, s | the listing ended, s |
| --- | --- | --- | --- | --- |
| `417efe0` | 2 | 58,114 in 1.3 s | 1.0 | 9.4 |
| `417efe0` | 1 | 19,590 in 2.0 s | 2.9 | 5.5 |
| `783adf5` or nearly | 2 | 100,000 in 0.1 s | 0.6; 0.8; 1.0; 1.0; 1.5 | 2.4 to 4.4 |
| the same | 1 | 100,000 in 0.2 s | 1.8; 1.9; 2.0; 3.6; 5.0 | 5.9 to 10.2 |
| `5b8e4a2` or nearly, whose watches take tombstones in bulk | 2 | 100,000 in 0.1 s | 1.1; 1.1; 1.4 | 4.4 to 4.8 |
| the same | 1 | 100,000 in 0.2 s | 2.4; 2.6; 2.9; 7.4 | 9.3 to 20.9 |
| `b54a42f` | 2 | 100,000 in 0.1 s | 1.1; 1.2; 1.4 | 3.3 to 3.7 |
| the same | 1 | 100,000 in 0.1 s | 1.9; 1.9; 2.1; and one run had reads refused | 5.1 to 6.7 |
| **the next, whose listings wait behind reads** | 2 | 100,000 in 0.1 s | **0.83; 0.93; 0.96** | 6.0 to 6.8 |
| the same | 1 | 100,000 in 0.4 s | 1.6; 1.9; 2.3; 3.5 | 10.8 to 12.8 |

The run that took 7.4 s failed the test too, on the same core as the one that had reads refused. Its message was lost.

### After the changes for watchers

The same test on one core, with 36 s for the writes instead of 45. Eight runs went at once, each on a core of its own, while the machine's other cores were busy. One of the eight cores was usually slower: its listing took 15 to 18 s, and the others' 11 to 12.
Its runs are starred. The times count from the first object's, and the last fell due 0.10 to 0.16 s later. Some builds had counters added.

| build | the last watcher heard, in each run, s |
| --- | --- |
| `0160ef0` | 1.73; 2.18; 2.84; 3.10; 1.97\* |
| **`c1c39d3`** | **0.60; 0.67; 0.75; 0.76; 0.79; 0.80; 0.80; 0.80; 0.82; 0.84; 0.86; 0.86; 0.87; 0.93; 0.94; 0.99; 1.27; 2.85\*** |
| with 32 parts in every table of names | 0.83; 0.88; 1.22; 1.52; 1.75 |
| with no pause of routine sweeps | 1.16; 1.17; 1.24; 1.36 |
| with a read for each tombstone | 1.25; 1.44; 0.97\* |
| with a read hastening its whole shard | 0.84; 0.96; 1.06; 1.13 |
| with new places as urgent as watched ones | 0.82; 0.94; 1.11\*; 1.36\* |
| with the usual window for watched objects | 0.73; 0.80; 0.81; 0.81; 0.82; 0.84; 0.86; 0.86; 0.89; 0.89; 0.89; 0.90; 0.94; 1.03; 1.04; 1.05; 1.12; 1.24; 1.21\*; 1.28\* |

On two cores, `c1c39d3` took 0.42, 0.47 and 0.49 s. In most runs of `0160ef0`, and in a few of the others, the starved client also took its server for silent and moved.

## The flood again, on a machine of its own

At `2f22c6a`, on eight idle cores, the ten-minute flood **passed.** After the first minute there were 39,000 to 53,000 tombstones and about 165 MB. In the last three samples the put's p99 was 69 to 71 ms.
