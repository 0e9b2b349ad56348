# Thirteen workloads, `417efe0` against `2f22c6a`

These runs looked for what got worse. *Old* is `417efe0` and *new* is `2f22c6a`. Each build ran each workload below three times, at a small scale. The other files in `workloads/` were not run.
All 78 runs that were started finished, with an atomic history and no lost write.

Each cell is the median of three runs, with the worst in brackets. Latencies are in ms, over all regions. CPU is in µs for an operation.

| workload | p50, old | p50, new | p99, old | p99, new | CPU, old | CPU, new | CPU, new over old |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `bad-day` | 49 (50) | 48 (49) | ∞ | ∞ | 803 (818) | 638 (669) | 0.79 |
| `big-move` | 49 (53) | 47 (48) | 164 (174) | 155 (158) | 810 (815) | 624 (648) | 0.77 |
| `driftline` | 47 (48) | 47 (48) | 166 (169) | 157 (159) | 777 (813) | 623 (642) | 0.80 |
| `driftline-five` | 51 (52) | 50 (51) | 202 (212) | 170 (171) | 904 (912) | 746 (771) | 0.83 |
| `driftline-places` | 46 (46) | 47 (48) | 163 (168) | 158 (160) | 732 (738) | 603 (631) | 0.82 |
| `handover` | 47 (50) | 47 (48) | 162 (166) | 148 (151) | 934 (941) | 805 (841) | 0.86 |
| `quarter` | 46 (49) | 46 (48) | 169 (182) | 160 (167) | 759 (778) | 614 (671) | 0.81 |
| `rollout` | 83 (83) | 50 (50) | 1,966 (2,023) | 107 (109) | 894 (920) | 677 (693) | 0.76 |
| `scoreboard` | 54 (58) | 55 (61) | 272 (301) | 264 (303) | 727 (743) | 628 (659) | 0.86 |
| `sleeper` | 55 (58) | 47 (48) | 467 (498) | 158 (161) | 957 (959) | 758 (779) | 0.79 |
| `three-deaths` | 60 (67) | 61 (67) | 247 (319) | 251 (289) | 1,218 (1,234) | 1,055 (1,079) | 0.87 |
| `three-servers` | 43 (44) | 44 (44) | 90 (93) | 89 (89) | 221 (232) | 147 (150) | 0.67 |
| `two-deaths` | 47 (49) | 47 (48) | 176 (186) | 170 (180) | 940 (950) | 753 (806) | 0.80 |

`bad-day` cuts a region off, and about 34,000 calls fail on either build. A failure counts as infinitely slow.

## What got worse

None of these was traced.

- **Drains are slower in two workloads,** in every pair of runs. The slowest took 1.2 to 2.2 s longer in `driftline-five`, and 0.4 to 1.0 s longer in `handover`. Each kept its notice.
- **The cluster settles later after a death in three workloads,** in every pair: by 0.3 to 5.0 s in `scoreboard`, and by up to 1.0 s in `quarter` and `two-deaths`. The copies were restored at most 0.7 s later.
- **The median latency is 1 ms higher** in `driftline-places`, `scoreboard`, `three-deaths` and `three-servers`.
- **The tail of `three-deaths` is no better.** Its p99 was higher in two pairs of three, and its worst 5 s rose from 553 to 606 ms at the median.
- One new run of `bad-day` had a stall of 13.7 s. The other five runs had 11.3 to 11.4 s.

A calm run at a higher rate also shows [a higher p99.9 in two regions](three-servers-2f22c6a.md#against-the-targets).

## What got better, or stayed

- Outside `bad-day`, the new build failed no call. It kept every notice. The old build failed 10 to 46 calls in each run of `rollout`, and missed one notice.
- The median p99 fell from 1,966 to 107 ms in `rollout`, and from 467 to 158 ms in `sleeper`. Their bytes between regions fell to 0.16 and 0.43 of the old build's.
- **Elsewhere the bytes between regions hardly moved.** They fell by 7% in `three-deaths`, and stayed within 3% in the rest.
- A server's mean memory, without the page cache, is 0.08 to 0.20 of the old build's.
- With five copies, another server can be lost 1.4 to 2.8 s after a death. The old build took 1.4 to 4.3 s.

## Conditions

One virtual machine with 32 cores (AMD EPYC) ran nothing else. The builds alternated, old first, under the new build's generator:

```sh
GENERATOR=new/theseus compare/workloads.sh old/theseus
GENERATOR=new/theseus compare/workloads.sh new/theseus
```

[The script](../../compare/workloads.sh) lists each workload's scale and length. It brings events forward, and halves most hot rates. All runs have TLS, emulated delays and fresh data.
Four workloads run at a time, each on eight cores that its servers and its generator share. They all share one disk, so **compare the builds, and don't quote a latency alone.**
CPU for an operation is high because each server has little to do. The generator was at most 7 ms late at p99.

The machine waited for its host's cores more while the old build ran: 1.4, 0.3 and 0.2 cores in the three rounds, against 0.4, 0.04 and 0.07. That favours the new build, most of all in the first pair.

## Every run

Runs are in their order. Latencies and stalls are in ms. CPU and bytes are for an operation. The last four columns are in seconds, and two of them have a figure for each death.

| workload | build | p50 | p99 | worst 5 s p99 | longest stall | failed | CPU, µs | kB between regions | memory, MB | notices kept | slowest drain | could lose another | copies restored | settled, at worst |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bad-day | old | 50 | ∞ | ∞ | 11,352 | 33,877 | 803 | 3.9 | 523 | 9 of 9 | 9.0 |  | 5.1, 4.0, 6.3 | 20.1 |
| bad-day | new | 49 | ∞ | ∞ | 13,710 | 34,644 | 669 | 3.9 | 55 | 9 of 9 | 7.8 |  | 4.3, 4.3, 4.3 | 16.5 |
| bad-day | old | 49 | ∞ | ∞ | 11,337 | 34,601 | 818 | 3.9 | 509 | 9 of 9 | 7.3 |  | 4.3, 5.8, 4.3 | 10.1 |
| bad-day | new | 48 | ∞ | ∞ | 11,333 | 34,754 | 638 | 4.0 | 57 | 9 of 9 | 6.7 |  | 4.3, 5.0, 5.5 | 8.3 |
| bad-day | old | 48 | ∞ | ∞ | 11,332 | 34,818 | 803 | 4.0 | 515 | 9 of 9 | 7.8 |  | 4.3, 6.8, 4.5 | 16.0 |
| bad-day | new | 48 | ∞ | ∞ | 11,337 | 34,775 | 630 | 3.9 | 55 | 9 of 9 | 5.9 |  | 4.3, 4.3, 4.3 | 9.3 |
| big-move | old | 53 | 174 | 215 | 278 | 0 | 800 | 3.1 | 395 | 9 of 9 | 13.6 |  |  |  |
| big-move | new | 48 | 158 | 189 | 255 | 0 | 648 | 3.1 | 53 | 9 of 9 | 8.3 |  |  |  |
| big-move | old | 49 | 164 | 183 | 203 | 0 | 815 | 3.1 | 378 | 9 of 9 | 10.5 |  |  |  |
| big-move | new | 47 | 155 | 166 | 198 | 0 | 620 | 3.1 | 54 | 9 of 9 | 8.0 |  |  |  |
| big-move | old | 48 | 163 | 182 | 199 | 0 | 810 | 3.1 | 377 | 9 of 9 | 11.4 |  |  |  |
| big-move | new | 47 | 155 | 168 | 173 | 0 | 624 | 3.1 | 52 | 9 of 9 | 6.0 |  |  |  |
| driftline | old | 47 | 161 | 237 | 690 | 0 | 767 | 3.4 | 435 | 4 of 4 | 5.2 | 1.3 | 6.0 | 9.0 |
| driftline | new | 47 | 157 | 235 | 638 | 0 | 623 | 3.4 | 54 | 4 of 4 | 6.3 | 1.4 | 5.1 | 6.6 |
| driftline | old | 48 | 166 | 238 | 607 | 0 | 813 | 3.4 | 434 | 4 of 4 | 6.3 | 1.3 | 5.3 | 5.8 |
| driftline | new | 48 | 159 | 242 | 640 | 0 | 642 | 3.4 | 53 | 4 of 4 | 5.3 | 1.4 | 5.6 | 6.6 |
| driftline | old | 47 | 169 | 295 | 683 | 0 | 777 | 3.5 | 438 | 4 of 4 | 6.0 | 1.3 | 5.5 | 6.5 |
| driftline | new | 46 | 156 | 224 | 699 | 0 | 599 | 3.5 | 55 | 4 of 4 | 4.2 | 1.3 | 4.8 | 5.6 |
| driftline-five | old | 52 | 177 | 289 | 816 | 0 | 904 | 3.7 | 602 | 4 of 4 | 6.3 | 2.8 | 8.0 | 12.2 |
| driftline-five | new | 51 | 170 | 272 | 833 | 0 | 771 | 3.7 | 62 | 4 of 4 | 8.5 | 2.0 | 7.5 | 10.3 |
| driftline-five | old | 51 | 202 | 371 | 790 | 0 | 912 | 3.9 | 600 | 4 of 4 | 7.0 | 2.1 | 10.0 | 10.5 |
| driftline-five | new | 50 | 171 | 289 | 820 | 0 | 746 | 3.6 | 63 | 4 of 4 | 8.2 | 1.9 | 7.5 | 10.8 |
| driftline-five | old | 51 | 212 | 336 | 1,870 | 0 | 887 | 3.7 | 596 | 4 of 4 | 5.9 | 2.2 | 9.0 | 11.0 |
| driftline-five | new | 50 | 167 | 303 | 701 | 0 | 729 | 3.6 | 64 | 4 of 4 | 7.4 | 1.8 | 8.0 | 10.0 |
| driftline-places | old | 46 | 163 | 247 | 683 | 0 | 738 | 3.4 | 429 | 4 of 4 | 5.6 | 1.3 | 8.3 | 8.8 |
| driftline-places | new | 48 | 160 | 236 | 708 | 0 | 631 | 3.3 | 53 | 4 of 4 | 5.7 | 1.4 | 4.8 | 6.6 |
| driftline-places | old | 46 | 163 | 221 | 680 | 0 | 732 | 3.4 | 429 | 4 of 4 | 5.2 | 1.4 | 5.3 | 5.6 |
| driftline-places | new | 46 | 157 | 227 | 680 | 0 | 558 | 3.4 | 52 | 4 of 4 | 5.8 | 1.4 | 5.1 | 6.1 |
| driftline-places | old | 45 | 168 | 322 | 676 | 0 | 696 | 3.4 | 435 | 4 of 4 | 5.9 | 1.4 | 5.6 | 5.6 |
| driftline-places | new | 47 | 158 | 217 | 685 | 0 | 603 | 3.3 | 53 | 4 of 4 | 5.8 | 1.3 | 4.3 | 5.3 |
| handover | old | 50 | 166 | 189 | 263 | 0 | 941 | 3.2 | 388 | 10 of 10 | 4.5 |  |  |  |
| handover | new | 48 | 151 | 164 | 208 | 0 | 841 | 3.1 | 59 | 10 of 10 | 5.5 |  |  |  |
| handover | old | 47 | 156 | 169 | 244 | 0 | 934 | 3.2 | 388 | 10 of 10 | 4.6 |  |  |  |
| handover | new | 47 | 148 | 155 | 181 | 0 | 786 | 3.1 | 59 | 10 of 10 | 5.0 |  |  |  |
| handover | old | 47 | 162 | 191 | 289 | 0 | 923 | 3.2 | 389 | 10 of 10 | 5.0 |  |  |  |
| handover | new | 47 | 147 | 154 | 215 | 0 | 805 | 3.1 | 58 | 10 of 10 | 5.6 |  |  |  |
| quarter | old | 49 | 182 | 285 | 708 | 0 | 778 | 3.6 | 418 | 3 of 3 | 7.0 | 1.3 | 5.1 | 5.8 |
| quarter | new | 48 | 167 | 231 | 672 | 0 | 671 | 3.7 | 57 | 3 of 3 | 5.0 | 1.4 | 4.3 | 6.8 |
| quarter | old | 46 | 168 | 237 | 697 | 0 | 759 | 3.6 | 421 | 3 of 3 | 4.4 | 1.4 | 4.8 | 5.3 |
| quarter | new | 46 | 160 | 232 | 699 | 0 | 613 | 3.7 | 56 | 3 of 3 | 6.2 | 1.3 | 4.8 | 5.6 |
| quarter | old | 46 | 169 | 226 | 696 | 0 | 759 | 3.6 | 419 | 3 of 3 | 6.0 | 1.4 | 4.6 | 4.8 |
| quarter | new | 46 | 159 | 231 | 695 | 0 | 614 | 3.6 | 58 | 3 of 3 | 4.6 | 1.3 | 4.1 | 5.8 |
| rollout | old | 83 | 1,966 | 2,900 | 5,001 | 12 | 894 | 12.7 | 547 | 25 of 26 | 10.0 | 0.1 | 0.1 | 1.3 |
| rollout | new | 50 | 109 | 141 | 536 | 0 | 693 | 2.0 | 43 | 26 of 26 | 4.2 |  |  |  |
| rollout | old | 83 | 1,720 | 2,671 | 5,005 | 10 | 920 | 15.1 | 611 | 26 of 26 | 7.3 |  |  |  |
| rollout | new | 50 | 107 | 133 | 378 | 0 | 677 | 2.0 | 43 | 26 of 26 | 4.7 |  |  |  |
| rollout | old | 82 | 2,023 | 3,359 | 5,002 | 46 | 881 | 12.3 | 539 | 26 of 26 | 9.8 |  |  |  |
| rollout | new | 50 | 104 | 118 | 255 | 0 | 658 | 2.0 | 43 | 26 of 26 | 4.3 |  |  |  |
| scoreboard | old | 58 | 301 | 590 | 718 | 0 | 727 | 2.9 | 369 | 4 of 4 | 4.5 | 1.4 | 5.1 | 5.1 |
| scoreboard | new | 61 | 303 | 471 | 757 | 0 | 659 | 2.9 | 49 | 4 of 4 | 5.1 | 1.4 | 5.8 | 10.1 |
| scoreboard | old | 54 | 268 | 422 | 707 | 0 | 743 | 2.9 | 367 | 4 of 4 | 4.1 | 1.4 | 4.3 | 8.3 |
| scoreboard | new | 55 | 264 | 371 | 703 | 0 | 621 | 2.9 | 49 | 4 of 4 | 4.0 | 1.4 | 4.4 | 8.6 |
| scoreboard | old | 51 | 272 | 475 | 706 | 0 | 727 | 2.9 | 367 | 4 of 4 | 4.2 | 1.4 | 4.3 | 5.1 |
| scoreboard | new | 55 | 256 | 365 | 790 | 0 | 628 | 2.9 | 49 | 4 of 4 | 4.2 | 1.4 | 4.9 | 8.4 |
| sleeper | old | 58 | 498 | 930 | 1,563 | 0 | 943 | 7.6 | 411 | 30 of 30 | 7.1 |  |  |  |
| sleeper | new | 48 | 161 | 338 | 1,229 | 0 | 779 | 3.3 | 51 | 30 of 30 | 6.7 |  |  |  |
| sleeper | old | 54 | 412 | 1,016 | 1,340 | 0 | 959 | 6.9 | 392 | 30 of 30 | 7.6 |  |  |  |
| sleeper | new | 47 | 158 | 373 | 682 | 0 | 758 | 3.3 | 51 | 30 of 30 | 6.9 |  |  |  |
| sleeper | old | 55 | 467 | 991 | 1,233 | 0 | 957 | 8.1 | 419 | 30 of 30 | 6.9 |  |  |  |
| sleeper | new | 47 | 158 | 358 | 737 | 0 | 747 | 3.3 | 48 | 30 of 30 | 7.0 |  |  |  |
| three-deaths | old | 67 | 319 | 541 | 1,829 | 0 | 1,190 | 6.2 | 583 |  |  | 2.7, 1.5, 2.3, 4.3 | 9.1, 8.3, 11.9, 6.8 | 23.6 |
| three-deaths | new | 67 | 289 | 606 | 1,115 | 0 | 1,079 | 5.9 | 62 |  |  | 2.8, 1.4, 2.5, 2.3 | 7.0, 6.7, 11.5, 6.5 | 21.3 |
| three-deaths | old | 60 | 233 | 553 | 953 | 0 | 1,234 | 6.3 | 569 |  |  | 2.9, 1.4, 2.3, 1.9 | 8.9, 8.2, 12.8, 7.8 | 18.5 |
| three-deaths | new | 60 | 251 | 614 | 1,049 | 0 | 1,049 | 5.8 | 61 |  |  | 2.8, 1.4, 2.2, 2.8 | 7.0, 7.0, 12.3, 7.3 | 16.0 |
| three-deaths | old | 59 | 247 | 561 | 901 | 0 | 1,218 | 6.3 | 558 |  |  | 2.2, 1.5, 2.2, 2.0 | 10.0, 7.9, 13.8, 8.8 | 18.0 |
| three-deaths | new | 61 | 248 | 549 | 857 | 0 | 1,055 | 5.8 | 64 |  |  | 2.2, 1.5, 2.2, 1.9 | 7.0, 6.8, 12.1, 7.1 | 24.3 |
| three-servers | old | 44 | 93 | 98 | 182 | 0 | 232 | 4.2 | 1,056 |  |  |  |  |  |
| three-servers | new | 44 | 89 | 89 | 123 | 0 | 150 | 4.2 | 208 |  |  |  |  |  |
| three-servers | old | 43 | 90 | 97 | 208 | 0 | 221 | 4.2 | 1,059 |  |  |  |  |  |
| three-servers | new | 44 | 89 | 89 | 119 | 0 | 144 | 4.2 | 217 |  |  |  |  |  |
| three-servers | old | 42 | 89 | 93 | 159 | 0 | 218 | 4.2 | 1,059 |  |  |  |  |  |
| three-servers | new | 44 | 89 | 90 | 124 | 0 | 147 | 4.2 | 203 |  |  |  |  |  |
| two-deaths | old | 49 | 186 | 401 | 713 | 0 | 950 | 5.2 | 420 |  |  | 1.4, 2.0, 1.5, 2.1 | 8.0, 5.0, 8.3, 5.3 | 11.3 |
| two-deaths | new | 48 | 180 | 434 | 733 | 0 | 806 | 5.3 | 53 |  |  | 1.4, 1.6, 1.4, 1.7 | 6.7, 3.7, 8.0, 5.0 | 11.7 |
| two-deaths | old | 47 | 171 | 356 | 746 | 0 | 924 | 5.3 | 421 |  |  | 1.5, 1.5, 1.4, 1.9 | 7.5, 4.5, 8.0, 5.0 | 9.5 |
| two-deaths | new | 47 | 170 | 375 | 776 | 0 | 753 | 5.3 | 54 |  |  | 1.5, 1.7, 1.4, 1.8 | 6.7, 3.7, 8.3, 5.3 | 10.2 |
| two-deaths | old | 47 | 176 | 379 | 835 | 0 | 940 | 5.3 | 419 |  |  | 1.5, 2.0, 1.4, 2.0 | 7.0, 4.0, 7.3, 4.3 | 9.2 |
| two-deaths | new | 47 | 169 | 391 | 724 | 0 | 751 | 5.3 | 55 |  |  | 1.4, 1.7, 1.4, 1.7 | 6.7, 3.7, 6.8, 3.8 | 10.0 |

One running server was voted out, in the first old run of `bad-day`.

## An earlier series

`62bc39e` was compared with `417efe0` on eleven workloads, on noisy machines of eight cores. Its CPU was 0.85 of the old build's at the median, and its drains were up to 1.5 s slower in `handover` and `quarter`.
It showed one real defect. With five copies, the time until another server could be lost had grown from about 2.2 s to between 3.5 and 5.1 s. That was [traced and fixed](../background.md#what-got-worse-with-five-copies).
`git show 2f22c6a:journal/runs/all-workloads.md` has all of those runs.
