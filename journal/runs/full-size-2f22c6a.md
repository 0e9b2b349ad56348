# Sixty servers at `2f22c6a`

Each server had two cores of a five-core virtual machine, with TLS. Twenty-four more machines made the load of 40,000 clients and 300,000 operations a second.
The regions were 40, 80 and 120 ms apart. A replacement started on its victim's machine. Three figures together are from a / b / c, and latencies are in ms.

This page has every run that was started, in order. The [raw reports](../../results/reports) end in `2f22c6a`. **No run that was checked gave a wrong answer or lost a write,** among the hot objects and the one in twenty of the others whose histories were checked.
This build lacks `216942b`, which changes the newcomer that a drain prefers.

| run | must | target | seen |
| --- | --- | --- | --- |
| calm, against the skeleton | | p99 and CPU within 1.5 times | p99 0.9 / 1.2 / 1.1 times in the one pair in which the skeleton answered everything. **CPU 1.7 to 1.9 times** |
| `driftline.json` | no failed call; every notice | 1.25 times calm | **466,739 of 180 million calls failed, and 4 notices of 40 were missed** |
| `big-move.json`, three times | under 3 times calm, each time | 2 times | **The first failed 1.2 million calls.** The others failed none, and had 2.00 and **2.87** times |
| `driftline-five.json` | no lost majority or failed call; every notice | 1.25 times three copies | No majority was lost. **182,041 calls failed, and 5 notices of 40 were missed** |
| region c is cut off | the others fail nothing | c is served 5 s after | c was served within 4 s, and b failed nothing. **Region a failed 150,455 calls,** from before the cut |

## The machines

**The fleet was at the limit of its network, and several machines stalled for minutes.** The skeleton left calls unanswered in two runs of three.
To tell a stalled machine from a slow server, every machine ran a probe that has nothing to do with Theseus. Once a second it noted the CPU time that its host had kept back (*steal*), and timed a new connection to an idle machine.
The *delay* below is the median of that time over 20 s, less the least that was ever seen.

| machine | role | when | steal | delay, ms |
| --- | --- | --- | --- | --- |
| m47 | a server in b | the third calm run, and Driftline's first 360 s | 30 to 47% | 70 to 130 |
| m56 | a server in c | the third calm run, and most of Driftline's first 300 s | up to 55% | up to 150 |
| m21 | load in a | Driftline's last 60 s, and the first big move | up to 44% | 60 to 270 |
| m24 | load in a | from 520 s of five copies, and afterwards | up to 56% | up to 220 |

After the first big move we replaced six machines: m21, m47, m56 and three others with much steal. That also ended the next run 40 s after it began, with no report.

## Calm

45 s each.

| | p50 | p99 | failed, or not answered | µs of CPU |
| --- | --- | --- | --- | --- |
| Theseus | 111 / 123 / 142 | 963 / 309 / 293 | 364, all at m21 | 205 |
| skeleton | 97 / 106 / 139 | 15,761 / 25,231 / 26,542 | 1,450,360 | 122 |
| Theseus | 108 / 114 / 144 | 352 / 272 / 334 | 0 | 215 |
| skeleton | 85 / 91 / 123 | 382 / 220 / 310 | 0 | 113 |
| Theseus | 106 / 122 / 136 | 959 / 1,442 / 2,081 | 22,478 | 214 |
| skeleton | 85 / 90 / 125 | 4,669 / 14,320 / 8,012 | 226,522 | 114 |

A server used about 260 MB, and 4.1 to 4.5 kB crossed between regions for each operation.

## `driftline.json`

Ten minutes, with 40 replacements and five deaths. p50 was 107 / 117 / 137, and p99 2,056 / 1,335 / 713. Another server could be lost 1.8 s after each death, and every copy was complete after 21 to 55 s.
That is slower than the 8 to 12 s of [an earlier series](full-size-64e18f3.md), on other machines.

| seconds | machines that stalled | failed | p99 of each second, averaged over 20 s |
| --- | --- | --- | --- |
| 0 to 340 | m47 and m56 | about 88,000, at the clients of every load machine | 431 to ∞ |
| 340 to 520 | none for long | **0,** through twelve replacements and a death | 280 to 420 |
| 520 to 600 | m21 | about 379,000, nearly all at m21 | ∞ |

One missed notice was m56's. We did not trace the other three. **The first row is a weakness of ours:** two servers that were very slow, but alive, [failed calls for minutes](../health.md#what-it-does-not-handle).

## `big-move.json`

All sixty servers were replaced, a region at a time, which copied 135 to 145 GB. Calm is each region's p99 before the first event.

| calm p99 | worst 5 s over calm | whole run over calm | failed | notices kept |
| --- | --- | --- | --- | --- |
| ∞ / 289 / 328 | ∞ / 2.52 / **3.38** | ∞ / 1.33 / 1.49 | **1,180,425.** All but 13 were at m21, which was failing before the first event | **59 of 60** |
| 243 / 313 / 293 | 1.97 / 2.00 / 1.94 | 1.32 / 1.27 / 1.24 | 0 | all, within 86 s |
| 201 / 268 / 279 | 2.36 / 1.60 / 2.87 | 1.27 / 1.07 / 1.01 | 0 | all, within 85 s |

During the first run's peak in region c, a server's machine there had a delay of about 100 ms. The third run's peak came 5 s into region c's move. We did not trace it.

## `driftline-five.json`

Ten minutes, with 40 replacements and six silent deaths. p50 was 68 / 77 / 108, and p99 1,073 / 257 / 259. Another server could be lost 1.8 to 2.3 s after each death, and every copy was complete after 18 to 31 s.

No call failed in the first 490 s. **Every failed call was m24's,** and the other 23 load machines failed none.

**The five missed notices can't be put down to stalls.** The other drains took 17 to 29 s of their 30, so five copies [have too little margin](../late-drains.md#after-the-event-loop) on these machines.
After each miss, another server could be lost in 0.1 s, and every copy was complete within 15 s.

## Region c is cut off for 20 s

Three copies, for 65 s. Region b failed nothing, and neither did seven of region a's eight load machines. The eighth was m24, which was failing before the cut.
Region c's calls failed during the cut, as they must, and for under 4 s after it.

## `driftline.json` again, for 200 s

We released the machines by mistake before this run's records were merged, so **its history was not checked, and it has no report.** The generators' logs show 5,656 failed calls, all at m24 and in the first 18 s.
The other 23 load machines failed none, through thirteen replacements and two deaths.
