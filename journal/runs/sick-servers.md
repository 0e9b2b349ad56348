# Sick servers

Commit `1339aeef`, on one quiet 32-core virtual machine (AMD EPYC), with emulated delays and no TLS. Three figures together are from regions a / b / c.

## Two at a time

```sh
theseus bench sick --server-cores 2 --json sick-report.json
```

Twelve servers carry 31,500 calls a second from 8,000 clients, over 200,000 objects. From 20 to 110 s, two servers of one shard send everything 300 ms late.
From 140 to 230 s, one server has 5% of its CPU, and another's syncs take 200 ms longer. A server is also replaced at 70 s and at 190 s.

| aim | result of three runs |
| --- | --- |
| no wrong answer and no failed call | Met. Every object's history was checked, and each run had 7,560,277 calls |
| from 30 s after each onset, every region's p99 is within 1.25 times calm | Met by the mean second: at most 1.21, 1.12 and 1.15 times. **Missed by the worst 5 s: 2.1, 1.6 and 1.6 times** |

| run | failed calls | sick | evicted | p99 of the whole run, ms | longest stall of an object, s |
| --- | --- | --- | --- | --- | --- |
| 1 | 0 | a1, c9, a10, b5 | those four | 348 | 4.2 |
| 2 | 0 | a4, c9, a10, b5 | those four | 387 | 2.7 |
| 3 | 0 | a4, c9, a10, b5 | those four | 247 | 2.9 |
| before | 0 | a1, c3 | nobody | 434 | 1.3 |

*Before* is one run of `98be7c48`, whose servers don't judge sickness, with `--duration 110s`. It had only the slow links, and its p99 stayed at 4.4 to 7.6 times calm.

### How the p99 was computed

*Calm* is the p99 of all such calls in the 20 s before the first event. For later times, the report has only each second's p99, by region and kind of call.
The tables give the median and the mean of those over the 60 s that start 30 s after an onset, their highest mean over five seconds in a row, and how many were over 1.25 times calm.
**None of these is the p99 of the 60 s taken together,** which a few slow seconds can put above the mean. The hot object's calls, a twentieth of all, are left out.

Run 2's calm figure for writes is high, which flatters its ratios and counts. Against the other runs' 54 ms, its mean is 1.15 times calm and its worst 5 s are 1.7 times.

### Slow links, from 20 s

p99 in ms. *Then* is 50 to 110 s.

| run | calls | calm | first 30 s: worst 5 s | then: median | mean | worst 5 s | seconds over, of 60 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | reads | 49 / 49 / 89 | 410 / 355 / 488 | 50 / 51 / 90 | 58 / 58 / 97 | 102 / 99 / 135 | 4 / 4 / 3 |
|  | writes | 54 / 53 / 93 | 458 / 366 / 544 | 56 / 56 / 95 | 65 / 64 / 103 | 112 / 108 / 144 | 6 / 7 / 3 |
| 2 | reads | 50 / 49 / 90 | 449 / 357 / 519 | 49 / 49 / 89 | 53 / 53 / 93 | 72 / 73 / 114 | 2 / 2 / 2 |
|  | writes | 77 / 77 / 119 | 506 / 370 / 595 | 54 / 54 / 94 | 58 / 58 / 98 | 79 / 81 / 121 | 2 / 2 / 2 |
| 3 | reads | 50 / 49 / 89 | 410 / 355 / 497 | 50 / 50 / 90 | 54 / 53 / 95 | 72 / 70 / 129 | 2 / 2 / 3 |
|  | writes | 54 / 54 / 94 | 469 / 360 / 542 | 55 / 55 / 95 | 59 / 59 / 100 | 78 / 75 / 136 | 4 / 5 / 3 |
| before | reads | 52 / 52 / 92 | 438 / 366 / 473 | 389 / 348 / 430 | 394 / 351 / 433 | 430 / 386 / 470 | 60 / 60 / 60 |
|  | writes | 61 / 61 / 101 | 500 / 373 / 541 | 393 / 352 / 434 | 398 / 356 / 445 | 428 / 392 / 566 | 60 / 60 / 60 |

### A starved CPU and a slow disk, from 140 s

*Then* is 170 to 230 s.

| run | calls | calm | first 30 s: worst 5 s | then: median | mean | worst 5 s | seconds over, of 60 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | reads | 49 / 49 / 89 | 232 / 157 / 206 | 51 / 50 / 90 | 55 / 54 / 95 | 75 / 76 / 124 | 3 / 3 / 2 |
|  | writes | 54 / 53 / 93 | 1,160 / 975 / 1,031 | 56 / 56 / 96 | 63 / 62 / 102 | 85 / 84 / 129 | 5 / 5 / 6 |
| 2 | reads | 50 / 49 / 90 | 325 / 267 / 280 | 51 / 51 / 90 | 55 / 55 / 95 | 80 / 79 / 119 | 2 / 2 / 2 |
|  | writes | 77 / 77 / 119 | 733 / 722 / 508 | 56 / 57 / 97 | 62 / 62 / 102 | 94 / 94 / 133 | 3 / 3 / 2 |
| 3 | reads | 50 / 49 / 89 | 467 / 239 / 249 | 52 / 52 / 91 | 55 / 56 / 94 | 78 / 76 / 112 | 2 / 2 / 2 |
|  | writes | 54 / 54 / 94 | 971 / 725 / 708 | 57 / 58 / 97 | 61 / 62 / 100 | 83 / 83 / 117 | 2 / 3 / 2 |

In the p99 of all calls, the slow seconds of those spans come singly or in pairs. Each run also had one or two between 110 and 140 s, when no fault was on. Their cause was not looked for.

## A whole region is slow

```sh
theseus bench sick --server-cores 2 --duration 120s --set 'events=[
  {"do":"slow","at_s":10,"for_s":40,"delay_ms":300,"target":"region:b","count":"all"},
  {"do":"throttle","at_s":65,"for_s":40,"cpu_share":0.05,"target":"region:a","count":"all"}]'
```

The load is the same. First all four servers of b send 300 ms late, and then all four of a have 5% of their CPU. The aim is that nobody loses a seat.
**It was met for the slow links, and missed for the starved CPUs in all three runs. Many calls failed under both faults.** Every history was checked, and none had a violation.

| run | slow links: lost seats | failed calls | starved CPUs: lost seats | failed calls | false alarms | most shards short of a copy, of 2,048 |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | nobody | **77,775** | **all four** | **127,160** | 7 | 1,888 |
| 2 | nobody | **8,920** | **all four** | **135,289** | 8 | 2,033 |
| 3 | nobody | **21,837** | **all four** | **68,167** | 6 | 1,788 |

Each fault lasted for about 1.26 million calls. The machine was not quiet in runs 1 and 2: its cores waited 548 and 115 s in all for their host, against 9 s in run 3.
Nearly all failures were at the slowed servers' own clients. The exceptions were 12,890 under the slow links in run 1, and 11 to 36 in each run under the starved CPUs. Failures stopped within a second or two of each fault's end.

A false alarm is a running server that was voted out. So the starved servers were probably taken for dead, and not judged sick. Their logs were not kept. No shard was short of a copy under the slow links, and we don't know why calls failed there.
