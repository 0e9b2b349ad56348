# Driftline at full size, with retries and stand-ins

Sixty servers on separate five-core virtual machines, each on two cores, with TLS and tokens. There were three spare machines, and 24 four-core machines made the load.
Latencies are in ms from regions a / b / c, whose floors are 40 / 40 / 80. There is one run of each, and every run that gave a report is here.
Histories were checked for the hot objects and one in 20 of the others. **No run gave a wrong answer.**

These machines share their hosts, and their network is a tunnel that one thread carries. That thread used 70 to 85% of a core on most servers' machines in the five-copy run, and
about 97% in the first series. So the same build's p99 differs by up to twice from one hour to the next, and only runs that follow each other can be compared.
The short runs skipped the read-back, for which their reports say FAIL.

## Third series

The build is `64e18f3`, with [even placement and faster swaps](../balance.md) and [the changes for busy servers](../busy-servers.md). The runs are in the order in which they were made.
The machines were slow, and slowest at the end: the calm p99 before the two big moves was 196 and 267 ms, against 127 in the second series. No older build ran beside these, so we can't say how much of that is the build.

| run | p50 | p99 | target | failed | µs an operation | between regions, over two copies | notices kept |
| --- | --- | --- | --- | --- | --- | --- | --- |
| [`driftline-five.json`, all 600 s](reports/driftline-five-64e18f3.txt) ([JSON](reports/driftline-five-64e18f3.json)) | 68 / 68 / 106 | 319 / 329 / 325 | 90 / 90 / 130 | **46,547 of 180 million** | 243 | 1.15 | **25 of 40** |
| [`driftline.json`, all 600 s](reports/driftline-64e18f3.txt) ([JSON](reports/driftline-64e18f3.json)) | 70 / 70 / 108 | 215 / 203 / 251 | 85 / 85 / 125 | **0 of 180 million** | 210 | 1.03 | 40 of 40 |
| [`big-move.json`, all 420 s](reports/big-move-first-64e18f3.txt) | 78 / 74 / 110 | 251 / 223 / 271 | | 0 of 126 million | 232 | 1.02 | 60 of 60 |
| [the same again, on the fleet that it left](reports/big-move-second-64e18f3.txt) | 108 / 99 / 128 | 657 / 327 / 333 | | **22,405 of 126 million** | 242 | 1.08 | 60 of 60 |

Every object was read back after each run, and memory was at most 1.8 GB. The big moves' reports were copied from the terminal, without their rows for each kind of operation.

- **Deaths in `driftline.json`.** Their shards could lose another server after 1.5, 1.7, 1.8, 1.5 and 2.0 s, against a target of 2.5 s at worst. Every copy was complete after 12, 11, 8, 23 and 11 s.
  The longest stall of any object was 1.3 s, and no running server was voted out.
- **Five copies do much better than before, and still fail operations.** Failures fell from 719,075 to 46,547, of which 13 ended unknown and the rest unavailable. No majority was lost, the cluster settled,
  and the fullest server held 1.06 times its region's mean. A death's shards could lose another server after 1.8 to 3.0 s.
  Half of the failures came with the three deaths between 91 and 104 s. Most of the others came during drains that missed their notice.
- **With five copies, more notices were missed than before:** 15, against 6. A server has 2.7 GB to hand over while it uses 1.2 of its two cores for clients. Each of the 15 cost a vote for at most 0.2 s, and copies for up to 27 s.
  [The cause was found later](../late-drains.md), though not why there were more. The generators were 52 ms late at p99 in this run, which counts in its latency.
- **A cold start with five copies fails too.** In the warm-up, which the report leaves out, 40,000 clients began at once and at least 22,000 operations failed. We saw none with three copies at the one generator that we watched.
- **The big move held in the first run and not in the second.** The worst 5 s were 2.45 / 2.26 / 2.65 times the calm p99, and then **over 1% failed** / 2.91 / 2.50, against a limit of 3.
  All but six of the failures were at two of region a's eight generators. The idle echo stalled 49 times, longest at the worse of those two, so we suspect their machines' network. That is not proven, and the run counts as a miss.
  With the second series, that makes two runs of three. The whole runs were 1.24 to 1.39 and 1.40 to 2.08 times, against a target of 1.15.

## Second series

| run | build | p50 | p99 | target | failed | µs an operation | between regions, over two copies | notices kept |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| [`driftline.json`, all 600 s](reports/driftline-1dc1aca.txt) | `1dc1aca` | 68 / 71 / 104 | 205 / 207 / 248 | 85 / 85 / 125 | **0 of 180 million** | 214 | 1.03 | 39 of 40 |
| [the same from 30 routing clients, 75 s](reports/driftline-routing-75s-1dc1aca.txt) | `1dc1aca` | 44 / 44 / 84 | 60 / 63 / 104 | 62 / 62 / 102 | 0 of 22 million | 188 | 1.03 | 5 of 5 |
| [`big-move.json`, all 420 s](reports/big-move-fd2524b.txt) | `fd2524b` | 57 / 59 / 95 | 143 / 155 / 162 | | 0 of 126 million | 220 | 1.01 | 60 of 60 |
| [`driftline-five.json`, all 600 s](reports/driftline-five-fd2524b.txt) | `fd2524b` | 62 / 65 / 99 | 686 / over 1% failed / 460 | 90 / 90 / 130 | **719,075 of 180 million** | 240 | 1.41 | 34 of 40 |
| [`driftline.json`, 70 s, on fresh servers](reports/driftline-70s-second-4d7cf3e.txt) | `4d7cf3e` | 63 / 66 / 99 | 150 / 151 / 163 | | 246 of 21 million | 198 | 1.03 | 5 of 5 |
| [the same, three minutes later](reports/driftline-70s-fd2524b.txt) | `fd2524b` | 58 / 60 / 94 | 144 / 151 / 150 | | 0 of 21 million | 199 | 1.03 | 5 of 5 |

- **Deaths in `driftline.json`.** None of the five failed an operation, and the longest stall of any object was 1.4 s. Their shards could lose another server after 1.5, 2.7, 6.0, 1.5 and 1.5 s,
  against a target of 2.5 s at worst. Every copy was complete after 32, 25, 13, 14 and 10 s, where `4d7cf3e` took 10 to 20 s. No running server was voted out.
  The drain that missed its notice had given up its seats in time, so it cost copies for 11.5 s and no vote.
- **Old against new,** in the pair of short runs: p99 and CPU are about the same. The death failed 246 writes before and none now, its longest stall fell from 4.5 to 0.7 s,
  and its shards could lose another server after 1.5 s instead of 11.1.
- **The big move** copied 147 GB. The worst 5 s were 2.34 / 2.17 / 1.69 times the calm p99, against a limit of 3. The whole run was 1.17 / 1.30 / 1.22 times, against a target of 1.15.
- **Five copies did not carry the load.** No majority was lost and every object was read back, but from 105 s on, after three deaths in 13 s, 0.4% of all operations failed, and the cluster never settled.
  A death's shards could lose another server after 1.3 to 8.5 s. Nine failures in ten were in region b, in bursts about 15 s apart. We looked at one server there while it happened. It held 211 copies
  against a mean of 171, used 1.5 of its two cores, and had refused 625,000 requests. Its store had stalled 77 times on full memtables, while its disk was 5% busy.
  So its flushes were probably short of CPU. Clients opened 930 connections a second. We have not tried a fix.

## First series

These machines were slower, and some of their hosts took much of the CPU away.

| run | build | p50 | p99 | failed | µs an operation | between regions, over two copies |
| --- | --- | --- | --- | --- | --- | --- |
| [`driftline.json`, 100 s](reports/driftline-100s-cf0dd6d.txt) | `cf0dd6d` | 258 / 221 / 204 | collapsed | 464,737 | 272 | 1.73 |
| [30 routing clients, calm, 35 s](reports/driftline-routing-calm-cf0dd6d.txt) | `cf0dd6d` | 51 / 53 / 91 | 96 / 118 / 143 | 0 | 230 | 0.99 |
| [`driftline.json`, 70 s](reports/driftline-70s-4d7cf3e.txt) | `4d7cf3e` | 120 / 121 / 147 | 355 / 339 / 306 | 407 | 250 | 1.08 |
| [`driftline-places.json`, 80 s](reports/driftline-places-80s-bd8e027.txt) | `bd8e027` | 102 / 93 / 114 | collapsed | 551,605 | 256 | 1.57 |

The old build was slow there, but the new ones collapsed, and four shards lost their majority. There were three causes: [retries fed the overload](../retrying-writes.md),
[swaps didn't finish when syncs were slow](../stand-ins.md#overload), and servers that were short of CPU took a slow flush for a stuck disk and exited.
All three were fixed before the second series. Its machines were never as slow, so the fixes are confirmed only by smaller reproductions.
`driftline-places.json` was not run again at this size.
