# Busy servers

The runs behind [the journal's entry](../busy-servers.md). No run gave a wrong answer in the histories that were checked: the hot objects and one in 20 of the rest.
*Bytes* are those between regions, over two copies of what was written.

## One machine, in alternation

A 32-core virtual machine that ran nothing else, though its host did. The generator was up to 1.3 s late at p99 during the bursts, and 4.5 s in the first run, which makes them sharper.

**Burst:** six servers on one core each, five copies, TLS, 4,000 clients in 1,000 places, 27,500 operations a second, and 2.6 times the background rate from 2 to 8 s of 18.
**Mix:** `targets/mix` at 100,000 a second for 8 s, three servers on two cores each.

| build | burst: failed | in its last 5 s | bytes | connections a second | mix: succeeded a second | connections a second |
| --- | --- | --- | --- | --- | --- | --- |
| `c653366` | 591,127 | 155,214 | 7.32 | 904 | 35,420 | 238 |
| | 247,894 | 7,471 | 2.47 | 614 | 21,119 | 160 |
| | 291,803 | 45,627 | 2.58 | 811 | 31,710 | 361 |
| with `52b22d5` to `685fd28` | 209,152 | 0 | 1.25 | 143 | 60,880 | 49 |
| | 174,977 | 0 | 1.25 | 74 | 86,128 | 14 |
| | 115,060 | 0 | 1.24 | 82 | 47,761 | 98 |

On another machine. **Calm** is a tenth of `driftline.json` with TLS, at 5,000 operations a second for each two-core server, for 10 s.

| build | burst: failed | in its last 5 s | bytes | connections a second | calm: p99 from a / b / c, ms | µs an operation |
| --- | --- | --- | --- | --- | --- | --- |
| `dbac42c` | 189,368 | 4,248 | 1.40 | 124 | 61 / 59 / 100 | 300 |
| | 247,627 | 3,720 | 1.93 | 341 | 58 / 57 / 97 | 299 |
| | 144,437 | 0 | 1.24 | 61 | 64 / 62 / 102 | 304 |
| with `d897e2e` to `1afe423` | 173,952 | 0 | 1.34 | 132 | 62 / 62 / 103 | 284 |
| | 120,485 | 0 | 1.29 | 69 | 60 / 60 / 99 | 269 |
| | 222,330 | 1,203 | 1.36 | 206 | 189 / 195 / 229 (the generator was 112 ms late) | 293 |

On a third machine, whose host was quiet: the mix at 80,000 a second for 6 s. Each build ran under its own client.

| build | failed | connections a second | p99, ms |
| --- | --- | --- | --- |
| `fee79af` | 287,350; 128,613; 130,498 | 35; 291; 238 | over 1% failed in each |
| `7bc83d0` | 6,829; 0; 0 | 4; 4; 4 | over 1% failed; 567; 431 |

**The overload tests in full,** with the code of `7bc83d0`. On ten cores of a busy machine, the hiccups refused nothing, and the two mixes of large writes passed, with 0.3% and 0.1% of their failures unknown.
Small reads failed there, because the generator could offer only 1.8 times capacity. They passed on 32 cores, carrying 80,380 a second at three times a measured capacity of 69,726.
Two earlier runs [failed through a bug](../busy-servers.md#a-test-that-failed-on-the-way).

## Separate machines

Five copies, TLS, places and one hot object, with each server on two cores. There is one run of each. These machines were slower than those of [the runs at full size](full-size-64e18f3.md),
at 340 µs an operation against 240, and their hosts took up to 1.2 cores from some. The read-back was skipped.

| servers | build | load a server | what happened | failed | p99, ms | bytes | most memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12, on four-core machines | `fee79af` | 5,100 | two events, but it had collapsed in the warm-up; the generators were 11 s late | 1,354,664 in 50 s | | 3.48 | 2.1 GB |
| 18 | `663d562` | 4,900 | three drains and a death. Two servers were short of CPU throughout | 261,796 of 6.2 million | | 1.52 | 1.9 GB |
| 18, another fleet | `7245021` | 4,200 | busy loops take half of one server's CPU for 30 s | 16,408 of 2.3 million | 2,990 | 1.43 | 1.8 GB |
| the same | `1afe423` | 4,200 | the same | **0** of 2.3 million | 711 | 1.21 | 1.8 GB |
| the same | `1afe423` | 4,900 | a drain at 2 s and a death at 20 s, of 40 | 139,181 of 3.6 million; none before the death | | | |

Three of the four drains on 18 servers missed their notice. The last run's report was not merged, so its figure is the sum of the generators' logs.
Three more runs are void, because their machines did not start together. In one of those, the build before these changes failed operations with the half-speed server too.

## Against the release before, with the generator fixed

Fourteen cores of a shared 32-core virtual machine (Xeon), whose disk and host were busy with other work, so **the figures are noisy.** There is no TLS. The builds took turns, each under its own generator and client.
`4d7cf3e`'s generator was given [the ballast in pieces](../busy-servers.md#the-collapses-began-in-the-load-generator) too, and its servers were unchanged.
The three servers ran `targets/mix.json` for 6 s, on two pinned cores each. They need about 70 µs an operation here, so 80,000 a second was not tried. Driftline's six servers and its generator shared the cores, for 8 s.
Latencies are in ms from a / b / c, of the slowest kind of operation. Every run passed its checks.

| workload | build | p50 | p99 | p99 of all | failed | CPU µs/op | generator's p99 lateness |
| --- | --- | --- | --- | --- | --- | --- | --- |
| three servers, 50,000 a second | `4d7cf3e` | 47 / 47 / 88 | 93 / 90 / 129 | 107 | 0 | 81 | 1 |
|  |  | 49 / 49 / 89 | 106 / 105 / 138 | 109 | 0 | 83 | 1 |
|  |  | 48 / 47 / 88 | 119 / 122 / 148 | 117 | 0 | 81 | 1 |
|  | `a02929d` | 53 / 52 / 94 | 130 / 134 / 186 | 128 | 0 | 81 | 1 |
|  |  | 56 / 55 / 95 | 125 / 122 / 151 | 120 | 0 | 84 | 4 |
|  |  | 53 / 53 / 94 | 190 / 180 / 169 | 148 | 0 | 84 | 1 |
| three servers, 65,000 a second | `4d7cf3e` | 52 / 52 / 93 | 116 / 121 / 155 | 120 | 0 | 67 | 1 |
|  |  | 59 / 58 / 99 | 123 / 121 / 155 | 128 | 0 | 68 | 5 |
|  |  | 55 / 55 / 97 | 349 / 409 / 625 | 339 | 0 | 70 | 8 |
|  | `a02929d` | 81 / 80 / 113 | 201 / 195 / 185 | 163 | 0 | 73 | 18 |
|  |  | 84 / 84 / 120 | 164 / 161 / 210 | 156 | 0 | 73 | 12 |
|  |  | 73 / 73 / 109 | 186 / 208 / 238 | 179 | 0 | 70 | 11 |
| a tenth of Driftline, calm | `4d7cf3e` | 46 / 46 / 88 | 74 / 74 / 111 | 99 | 0 | 139 | 5 |
|  |  | 47 / 47 / 88 | 80 / 80 / 121 | 103 | 0 | 144 | 5 |
|  |  | 47 / 47 / 88 | 75 / 73 / 111 | 96 | 0 | 137 | 4 |
|  | `a02929d` | 50 / 50 / 91 | 88 / 88 / 116 | 102 | 0 | 140 | 2 |
|  |  | 52 / 52 / 93 | 108 / 106 / 144 | 121 | 0 | 134 | 15 |
|  |  | 52 / 52 / 94 | 110 / 110 / 168 | 120 | 0 | 133 | 12 |

Before the fix, `159af20`'s generator began 1.0 and 1.2 s late in two runs of four. They failed 572 operations at 60,000 a second, and 131,629 at 75,000.

### Attempts on the rest of the tail

The same three servers at 55,000 a second, all under the new generator. Each cell has the p99 of all operations in each run, in ms. Each column is one series, in which the variants took turns. No run failed an operation.

| servers | first series | second | third |
| --- | --- | --- | --- |
| `4d7cf3e` | 115; 112 | 103; 104; 265 | 125; 113; 269 |
| this build, before buffers were reused | 138; 148 | | |
| the same with no gap between commits | 206; 148 | | |
| with no cycles | 185; 135 | | |
| with writes of a fixed size to files of values | 146; 135 | | |
| with all three changes | 273; 116 | | |
| this build, with buffers reused | | 115; 246; 232 | 150; 229; 108 |
| the same with fixed writes in compactions | | 140; 166; 263 | |
| with fixed writes in flushes too, and no gap | | 165; 114; 246 | |
| with fixed writes in compactions, 2 ms apart | | | 131; 150; 114 |
| with those, and a flush's writes 1 ms apart | | | 176; 124; 120 |

An earlier try at the second series is void, as other work took much of the servers' cores: its p99 was 135 ms or more, and three runs failed operations, one of them `4d7cf3e`'s.
Single runs of the first series' variants at 65,000 a second showed no gain either. Runs under a profiler are not listed.

## Stalls at half of capacity

The steps of `TestHiccupsAtHighLoadRefuseNothing/small_reads -full`, made harsher, on the same machine. The measured capacity was 73,000 to 95,000 a second. Each cell has the requests refused, and the calls that failed.

| beyond the test's own stalls | `159af20` | with the longer wait alone | `a02929d` |
| --- | --- | --- | --- |
| all disks freeze for 2 s as well | 1,769, 163; 836, 171; 4,281, 392 | 0, 530 | 0, 0; 0, 0 |
| every stall lasts 700 ms | 23,638, 18,753 | | 0, 0 |
| every stall lasts 900 ms | 53,096, 47,065 | 29,079, 26,900 | |
| two busy loops on every core, once capacity has been measured | 33,218, 26,903; 52,283, 37,822 | | 0, 0 |

With one or three busy loops on each of one server's cores only, `159af20` refused nothing.

**The two overload tests in full** passed in each of three runs with these changes, and `small_reads` at three times capacity in a fourth. The table has the worst of them.

| assertion | limit | large writes, small cache | large writes, full cache | small reads |
| --- | --- | --- | --- | --- |
| times capacity offered | at least 2.5 | 3.0 | 3.0 | **2.6**, where the generator and the servers filled the 14 cores |
| refused by servers | at least 1 | 80,006 | 88,351 | 2.6 million |
| unknown, of the failures | at most 1% | 0.13% | 0.13% | 0.003% |
| goodput over measured capacity | at least 0.5 | 1.28 | 1.23 | 1.07 |
| most memory, MB | 1,536; 2,048; 1,536 | 868 | **1,819** | 792 |
| p50 afterwards, over p50 before | twice, plus 10 ms | 0.98 | 0.94 | 1.12 |
| failed, from 5 s afterwards | 0 | 0 | 0 | 0 |
| hiccups: refused or failed | 0 | 0 | 0 | 0 |
| hiccups: p99, where a request may queue for 2,250 ms | | 746 | 1,236 | 528 |
