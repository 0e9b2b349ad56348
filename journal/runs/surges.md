# Crowds, overload, and Driftline on one machine

All runs had TLS, and none gave a wrong answer. The local ones shared a machine with other work, and **what its cores could do varied by a factor of two or more.**
The journal has the decisions: [reconnecting](../reconnecting.md#a-crowd-at-busy-servers), [overload](../overload.md#while-servers-are-replaced).

## A crowd connects

**A quarter fleet,** as in [quarter-fleet](quarter-fleet.md), with 10,000 new clients on machines of their own. The targets are 5 s, and twice calm. No call failed.

| build | handshakes a second for each busy core | all served in | connected clients' worst 5 s over calm, in the worst region |
| --- | --- | --- | --- |
| `37e64d9` | 150 | 5.4, 5.0, 5.7 s | 1.72, 2.00, 1.09 |
| `38f371c` | 200 | 3.9 s | 1.29 |

**One machine.** Three servers had two cores each, 2,000 clients and 15,000 operations a second. Then 2,400 more clients connected. No call failed. The runs are in their order.

| handshakes a second for each core | new clients' process | calm p99, ms | worst 5 s over calm in a, b, c | all served in | generator late at p99, ms |
| --- | --- | --- | --- | --- | --- |
| 250 | their own | 182 | 3.4, 2.8, 2.3 | 2.9 s | 35 |
| 1,000 | their own | 178 | 9.5, 6.7, 5.7 | 3.3 s | 42 |
| 150 | their own | 99 | 1.00, 1.00, 1.14 | 3.1 s | 4 |
| 150 while busy (`afd8c2e`) | their own | 101 | 1.05, 1.01, 1.06 | 3.2 s | 3 |
| 1,000 | their own | 94 | 5.1, 4.1, 1.8 | 1.8 s | 4 |
| 150 while busy | **the generator's** | 102 | 11.4, 8.3, 6.3 | 7.0 s | 408 |
| 200 while busy (`5accf3e`) | their own | 101 | 2.8, 1.8, 1.5 | 2.4 s | 4 |
| 1,000 | their own | 102 | 3.0, 4.0, 3.4 | 1.8 s | 4 |

Two earlier runs with 3,000 new clients and a rate of 1,000 gave 6.4 times calm over all regions, and a p99 of 692 ms under a profiler.

## Overload while servers are replaced

The targets, at half as much load again as the cluster can carry: 90% of capacity served, every notice kept, and calm 5 s after.

**A quarter fleet** was offered 165,000 a second for 25 s, with two replacements. That is only about its capacity, and the generators ran 1.5 to 13 s late. One run each.

| build | served a second | failed | notices kept | kB between regions for an operation | calm after |
| --- | --- | --- | --- | --- | --- |
| `37e64d9`, with no replacement | 157,900 | 203,468 | | | not seen |
| `37e64d9` | 156,100 | 215,748 | **1 of 2**; the other took 29.3 s | 6.7 | 9 s |
| `38f371c`, where a deadline gets its rate | 152,800 | 374,752 | 2 of 2, in 19.6 s | 5.1 | not seen |
| with no detours either, as in `2f22c6a` | 159,800 | 126,127 | 2 of 2, in 17.9 s | 4.6 | 9 s |

**One machine.** Six servers had half a core each, and 40,000 objects. The load rose from 8,000 a second for 20 s, with two replacements. Every notice was kept.

| build | calm p99, ms | offered | served | drains, s | nothing failed after; calm after | connections opened a second |
| --- | --- | --- | --- | --- | --- | --- |
| before `336ff90` | 159 | 30,000 | 16,000 | 28.1, 19.7 | 1 s; not seen | 65 |
| as `2f22c6a`, with both changes | 176 | 30,000 | 9,200 | 8.9, 13.1 | 2 s; 4 s | 249 |
| `5accf3e` | 166 | 30,000 | 10,400 | 10.0, 12.4 | 1 s; 3 s | 212 |
| `5accf3e` | 103 | 30,000 | 30,000 | 9.2, 7.6 | nothing failed | 28 |
| `5accf3e` | 102 | 48,000 | 23,300 | 8.0, 7.8 | 1 s; 2 s | 60 |

The last two runs were minutes apart, so **the last served at most 78% of capacity.** The capacity during the first three is unknown. At other times it was 19,000 to 26,000.

With no replacement, on builds from before `336ff90`:

| change | offered: served, in thousands | kB between regions for an operation |
| --- | --- | --- |
| none, rising in steps of 6 s | 14 to 26: all | 4.9 |
| none | 24: 19.2; 30: 15.5; 36: 15.3 and 12.5; 40: 14.3 | 9.2; 9.1; 7.6 and 9.9; 7.7 |
| no hedges while short of CPU | 36: 15.8 and 12.1 | 8.1 and 8.6 |
| no detours either | 30: 13.4 | 6.4 |

Six servers with a whole core each served all of 42,000 a second during two replacements. A run at 78,000 was void, as its generator was 4 s late at the median.

## `driftline.json --scale 0.1`

At `0aaeb56`, with 100,000 objects, and shortened to 30 s with two replacements and a death. That is 51,600 operations a second, since the hot objects aren't scaled.
The servers had 14 cores and the generator 18. Runs alternated with calm ones. The target is 1.25 times calm.

| p99 in a / b / c, ms | calm | over calm | p99 of all, over calm | failed |
| --- | --- | --- | --- | --- |
| 113 / 114 / 224 | 118 / 118 / 194 | 0.96 / 0.97 / 1.16 | 1.06 | 0 |
| 160 / 163 / 295 | 163 / 160 / 227 | 0.98 / 1.02 / **1.30** | 1.13 | 0 |
| 5,112 / 5,079 / 5,341 | 133 / 134 / 202 | **26 to 38** | **28** | **10,215** |

The death was in region c, which has two servers at this scale. Every notice was kept, and another server could be lost after 1.4 to 1.5 s.
**The third run is unexplained.** It was like the others until about 20 s, which was 3 s into the second drain. Then all regions stalled, and the generator ran up to 2.9 s late. Its logs were not kept.
An earlier try was void: its generator got two cores.

### On a quiet machine

At `2f22c6a`, on a virtual machine of 32 cores that ran nothing else. The servers had 16 cores and the generator 16. There were 200,000 objects, and 40 s were measured, with three replacements and a death at 28 s.
Each run was followed by a calm one, and these six are all that were started. **No call failed, and the stall did not come back. The target was missed in two runs of three.**

| p99 in a / b / c, ms | calm | over calm | p99 of all, over calm | worst 5 s, ms | drains, s | generator late at most, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 146 / 139 / 224 | 94 / 95 / 176 | **1.55 / 1.46 / 1.27** | 1.20 | 183 / 184 / 506 | 14.0, 13.5, 11.5 | 102 |
| 129 / 129 / 227 | 95 / 96 / 175 | **1.36 / 1.34 / 1.30** | 1.20 | 180 / 182 / 545 | 15.4, 16.5, 10.5 | 131 |
| 103 / 105 / 199 | 91 / 91 / 172 | 1.13 / 1.15 / 1.16 | 1.12 | 118 / 121 / 489 | 12.8, 11.9, 9.9 | 45 |

Region c's worst 5 s held the death each time, and was 2.9, 3.1 and 2.8 times its calm p99. Every notice was kept. Another server could be lost after 1.4 to 1.5 s, and every copy was restored after 20 s.
An operation took 141 to 153 µs of CPU, against 117 to 122 when calm. The second run lost about one core to the machine's host, and the other five almost nothing.
