# Side by side on one machine

Theseus at `64e18f3` against etcd 3.7.4, against its first, two-phase version ([the baseline](baseline.md), `4202402`), and against the release before, `4d7cf3e`.
The machines were 32-core virtual ones (AMD EPYC) that ran nothing else, though their hosts did. Every server is a process with two pinned cores, and all sync
their writes to one disk. Delays are emulated, and there is no TLS. Each build runs under its own generator and client.

The systems took turns, three times over, after a few seconds of load that warmed the machine, unless stated. No run was repeated or left out, and every run passed its check of atomicity and its read-back.
The generator then had [a bug](../busy-servers.md#the-collapses-began-in-the-load-generator) that sometimes made it begin a second late, which probably explains most runs where it was that late.
**The runs are short,** so they can miss what builds up over minutes, such as compaction. One line of each run's JSON report was kept, [as it was printed](#the-reports).

Latencies are in ms. Three together are from regions a / b / c, whose floors are 40 / 40 / 80, and are those of the slowest kind of operation.
∞ means that the percentile fell on a failed operation. *Bytes* are those between regions, over two copies of what was written.
*Late* is the p99 of how late the generator sent, which counts in the latency. *Stall* is the longest that any object was wanted with no success.

## Three servers each: Theseus, the baseline and etcd

[What etcd is given](../../compare/README.md#what-etcd-is-given) is listed with the script. The host was quiet: the machine's cores waited for it for 2 to 4 s in all in each round of 270 s.
These commands make the same runs:

```sh
compare/run.sh -x warmup_s=2 -d 12s hot-fair
compare/run.sh -x warmup_s=2 -d 9s -x objects=5000 -x events.0.at_s=1 -x events.0.for_s=6 killed
compare/run.sh -x warmup_s=3 -d 6s -x ops_per_s=$RATE -o compare/results/$RATE mix
```

### A hot object

One object takes 2,000 writes and 4,000 reads a second from all regions, beside 300 other operations.

| system | run | p50 | p99 | p99 of all | failed | CPU µs/op | bytes | late | stall |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Theseus | 1 | 46 / 46 / 86 | 59 / 59 / 95 | 90 | 0 | 279 | 0.60 | 1 | 94 |
| Theseus | 2 | 46 / 46 / 86 | 50 / 51 / 91 | 89 | 0 | 280 | 0.60 | 1 | 91 |
| Theseus | 3 | 46 / 46 / 86 | 51 / 50 / 91 | 89 | 0 | 275 | 0.61 | 1 | 90 |
| baseline | 1 | 85 / 85 / 164 | 90 / 92 / 166 | 128 | 0 | 424 | 0.89 | 1 | 166 |
| baseline | 2 | 85 / 85 / 164 | 93 / 101 / 171 | 117 | 0 | 405 | 0.86 | 1 | 181 |
| baseline | 3 | 85 / 85 / 164 | 89 / 91 / 168 | 119 | 0 | 422 | 0.86 | 1 | 172 |
| etcd | 1 | 142 / 72 / 208 | 197 / 105 / 284 | 273 | 0 | 507 | 1.37 | 1 | 296 |
| etcd | 2 | 140 / 71 / 205 | 194 / 100 / 286 | 271 | 0 | 489 | 1.37 | 1 | 295 |
| etcd | 3 | 143 / 71 / 209 | 202 / 104 / 286 | 273 | 0 | 517 | 1.37 | 1 | 300 |

### A killed server

Region b's server, which is etcd's leader, is out for 6 s of 9, at 11,000 operations a second. Without it the nearest majority is 120 ms away.
Theseus's clients move to another region. etcd's have one connection each and wait for their member, so judge etcd by the *other* clients.

| system | run | p50 | p99 | p99 of all | failed | CPU µs/op | bytes | late | stall |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Theseus | 1 | 127 / 127 / 127 | 275 / 157 / 246 | 150 | 0 | 188 | 0.49 | 2 | 779 |
| Theseus | 2 | 126 / 126 / 126 | 273 / 164 / 238 | 155 | 0 | 163 | 0.54 | 1 | 777 |
| Theseus | 3 | 126 / 125 / 126 | 223 / 161 / 238 | 141 | 0 | 172 | 0.56 | 1 | 783 |
| baseline | 1 | 244 / 244 / 244 | 308 / ∞ / 253 | 247 | 81 | 224 | 0.62 | 1 | 893 |
| baseline | 2 | 244 / 244 / 245 | 308 / ∞ / 312 | 248 | 79 | 227 | 0.62 | 1 | 895 |
| baseline | 3 | 245 / 245 / 245 | 310 / ∞ / 306 | 248 | 94 | 233 | 0.63 | 1 | 893 |
| etcd | 1 | 526 / ∞ / 286 | ∞ / ∞ / ∞ | ∞ | 21,030 | 301 | 2.60 | 361 | 10,112 |
| etcd | 2 | 501 / 4,735 / 273 | ∞ / ∞ / ∞ | ∞ | 16,931 | 280 | 2.72 | 162 | 9,047 |
| etcd | 3 | 539 / 4,866 / 290 | ∞ / ∞ / ∞ | ∞ | 18,103 | 301 | 2.64 | 199 | 9,497 |

| system | run | other servers' clients: slowest success | their failures | its own clients: slowest success | their failures |
| --- | --- | --- | --- | --- | --- |
| Theseus | 1 | 444 | 0 | 780 | 0 |
| Theseus | 2 | 460 | 0 | 778 | 0 |
| Theseus | 3 | 370 | 0 | 783 | 0 |
| baseline | 1 | 369 | 0 | 274 | 81 |
| baseline | 2 | 362 | 0 | 310 | 79 |
| baseline | 3 | 372 | 0 | 322 | 94 |
| etcd | 1 | 2,622 | 2,474 | 5,444 | 18,556 |
| etcd | 2 | 2,733 | 2,306 | 5,042 | 14,625 |
| etcd | 3 | 2,723 | 2,658 | 5,024 | 15,445 |

Retries have a price. A write that the baseline fails at once now succeeds after up to 800 ms, and the other clients' slowest success is up to 100 ms later than the baseline's.

### Rising rates

Driftline's mix over 20,000 objects. A run *holds* its rate if its p99 over all operations is within twice that system's figure at light load.
Those figures are from [an earlier ladder](one-machine.md#rising-rates), and make limits of 168 for Theseus, 328 for the baseline and 488 for etcd. Only the rates shown were tried.

| offered a second | system | run | p50 | p99 | p99 of all | failed | CPU µs/op | bytes | late | stall | held |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10,000 | Theseus | 1 | 47 / 47 / 88 | 63 / 65 / 105 | 95 | 0 | 250 | 1.05 | 1 | 117 | yes |
| 10,000 | Theseus | 2 | 47 / 46 / 87 | 60 / 59 / 95 | 89 | 0 | 249 | 1.04 | 2 | 121 | yes |
| 10,000 | Theseus | 3 | 47 / 47 / 87 | 63 / 68 / 100 | 90 | 0 | 266 | 1.04 | 3 | 133 | yes |
| 10,000 | baseline | 1 | 85 / 85 / 164 | 93 / 94 / 172 | 165 | 0 | 337 | 1.11 | 1 | 184 | yes |
| 10,000 | baseline | 2 | 85 / 85 / 164 | 95 / 94 / 174 | 165 | 0 | 346 | 1.11 | 1 | 178 | yes |
| 10,000 | baseline | 3 | 85 / 85 / 164 | 93 / 92 / 172 | 165 | 0 | 351 | 1.11 | 1 | 181 | yes |
| 10,000 | etcd | 1 | 158 / 82 / 230 | 234 / 125 / 335 | 316 | 0 | 348 | 1.34 | 1 | 376 | yes |
| 10,000 | etcd | 2 | 167 / 87 / 245 | 258 / 139 / 345 | 327 | 0 | 367 | 1.35 | 1 | 386 | yes |
| 10,000 | etcd | 3 | 159 / 82 / 235 | 235 / 132 / 335 | 314 | 0 | 347 | 1.35 | 1 | 371 | yes |
| 20,000 | Theseus | 1 | 48 / 48 / 89 | 73 / 72 / 121 | 100 | 0 | 170 | 1.04 | 1 | 136 | yes |
| 20,000 | Theseus | 2 | 49 / 48 / 89 | 76 / 75 / 109 | 94 | 0 | 174 | 1.04 | 1 | 145 | yes |
| 20,000 | Theseus | 3 | 48 / 47 / 88 | 127 / 125 / 161 | 138 | 0 | 158 | 1.03 | 40 | 197 | yes |
| 20,000 | baseline | 1 | 88 / 88 / 166 | 109 / 107 / 190 | 170 | 0 | 210 | 1.12 | 2 | 203 | yes |
| 20,000 | baseline | 2 | 88 / 87 / 167 | 110 / 110 / 196 | 172 | 0 | 209 | 1.12 | 2 | 207 | yes |
| 20,000 | baseline | 3 | 87 / 87 / 166 | 106 / 108 / 190 | 169 | 0 | 205 | 1.11 | 2 | 199 | yes |
| 20,000 | etcd | 1 | ∞ / 3,072 / ∞ | ∞ / 4,702 / ∞ | ∞ | 52,988 | 510 | 1.93 | 286 | 9,644 | **no** |
| 20,000 | etcd | 2 | 1,643 / 846 / 1,413 | 2,646 / 1,602 / 2,384 | 2,302 | 0 | 268 | 1.40 | 441 | 2,900 | **no** |
| 20,000 | etcd | 3 | 280 / 149 / 351 | 470 / 329 / 584 | 547 | 0 | 241 | 1.34 | 25 | 664 | **no** |
| 30,000 | etcd | 1 | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | ∞ | 179,764 |  |  | 915 | 11,001 | **no** |
| 30,000 | etcd | 2 | 2,011 / 1,454 / 2,613 | 3,154 / 2,011 / 3,891 | 3,777 | 0 | 188 | 1.25 | 46 | 4,043 | **no** |
| 30,000 | etcd | 3 | 1,454 / 1,118 / 1,241 | 2,122 / 1,651 / 1,675 | 1,880 | 0 | 189 | 1.26 | 59 | 2,373 | **no** |
| 50,000 | Theseus | 1 | 535 / 571 / 629 | 1,692 / 1,823 / 2,466 | 1,962 | 0 | 92 | 1.20 | 907 | 2,358 | **no** |
| 50,000 | Theseus | 2 | 63 / 63 / 101 | 175 / 161 / 205 | 165 | 0 | 93 | 1.02 | 18 | 271 | yes |
| 50,000 | Theseus | 3 | 59 / 58 / 97 | 126 / 128 / 184 | 135 | 0 | 90 | 1.02 | 6 | 218 | yes |
| 50,000 | baseline | 1 | 115 / 123 / 192 | 262 / 273 / 284 | 228 | 0 | 99 | 1.09 | 10 | 327 | yes |
| 50,000 | baseline | 2 | 284 / 239 / 252 | 1,413 / 3,138 / 2,728 | 2,548 | 0 | 98 | 1.01 | 16 | 3,406 | **no** |
| 50,000 | baseline | 3 | 107 / 104 / 187 | 172 / 166 / 246 | 202 | 0 | 96 | 1.12 | 8 | 285 | yes |
| 65,000 | Theseus | 1 | 423 / 480 / 417 | ∞ / ∞ / 1,503 | ∞ | 7,914 | 74 | 1.08 | 694 | 2,127 | **no** |
| 65,000 | Theseus | 2 | 102 / 104 / 138 | 290 / 306 / 318 | 236 | 0 | 79 | 0.98 | 25 | 398 | **no** |
| 65,000 | Theseus | 3 | 83 / 83 / 120 | 183 / 178 / 195 | 161 | 0 | 78 | 0.98 | 15 | 224 | yes |

- **Every run held** 20,000 a second for Theseus and the baseline, and 10,000 for etcd. Theseus and the baseline each held 50,000 in two runs of three.
  An earlier build, `d08557a`, held it in all three on another machine. In Theseus's miss the generator was 0.9 s late, and we don't know which of them fell behind first.
- **CPU:** at 10,000 a second Theseus used 0.72 of etcd's, by the medians. The target is two thirds, and is **missed**. At 20,000 it used 0.63, but etcd was overloaded there.
- In two of etcd's runs at 20,000 its generator, which also carries the traffic between its members, was over 280 ms late. So those misses may not be etcd's alone.

## Against the release before

The machine's cores waited for the host for 7, 17 and 4 s in all during `4d7cf3e`'s three rounds of 140 s, and for 9, 8 and 3 s during `64e18f3`'s of 220 s.

```sh
R="compare/run.sh -b 4d7cf3e"
$R -s "baseline current" -x warmup_s=5 -d 15s calm-handover calm-driftline
$R -s "baseline current" -x warmup_s=3 -d 36s workloads/handover.json
$R -s "baseline current" -x warmup_s=3 -d 6s -x ops_per_s=80000 mix
$R -s current -d 60s workloads/scoreboard.json
```

| workload | build | run | p50 | p99 | p99 of all | failed | CPU µs/op | bytes | late | stall |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calm `handover.json` | `4d7cf3e` | 1 | 44 / 44 / 85 | 54 / 54 / 95 | 91 | 0 | 464 | 0.75 | 1 | 105 |
|  | `4d7cf3e` | 2 | 44 / 44 / 85 | 47 / 47 / 88 | 87 | 0 | 487 | 0.77 | 1 | 92 |
|  | `4d7cf3e` | 3 | 44 / 43 / 85 | 47 / 46 / 87 | 86 | 0 | 446 | 0.77 | 1 | 95 |
|  | `64e18f3` | 1 | 44 / 44 / 87 | 50 / 50 / 91 | 89 | 0 | 450 | 0.73 | 1 | 93 |
|  | `64e18f3` | 2 | 44 / 44 / 86 | 50 / 50 / 92 | 89 | 0 | 453 | 0.72 | 1 | 93 |
|  | `64e18f3` | 3 | 44 / 44 / 86 | 50 / 49 / 91 | 89 | 0 | 426 | 0.73 | 1 | 91 |
| `handover.json` with its replacements | `4d7cf3e` | 1 | 44 / 44 / 85 | 52 / 52 / 93 | 88 | 0 | 647 | 0.80 | 1 | 112 |
|  | `4d7cf3e` | 2 | 44 / 44 / 85 | 52 / 52 / 93 | 88 | 0 | 626 | 0.80 | 1 | 162 |
|  | `4d7cf3e` | 3 | 44 / 44 / 85 | 49 / 50 / 91 | 87 | 0 | 611 | 0.81 | 1 | 165 |
|  | `64e18f3` | 1 | 45 / 45 / 87 | 52 / 52 / 95 | 91 | 0 | 607 | 0.78 | 1 | 161 |
|  | `64e18f3` | 2 | 45 / 45 / 88 | 52 / 52 / 94 | 91 | 0 | 605 | 0.78 | 1 | 167 |
|  | `64e18f3` | 3 | 45 / 45 / 87 | 52 / 52 / 94 | 90 | 0 | 583 | 0.78 | 1 | 165 |
| calm `driftline.json` at 0.1 | `4d7cf3e` | 1 | 48 / 48 / 88 | 82 / 83 / 121 | 104 | 0 | 173 | 0.85 | 5 | 165 |
|  | `4d7cf3e` | 2 | 47 / 47 / 88 | 79 / 76 / 114 | 98 | 0 | 168 | 0.86 | 5 | 137 |
|  | `4d7cf3e` | 3 | 47 / 47 / 88 | 82 / 79 / 117 | 100 | 0 | 167 | 0.86 | 5 | 155 |
|  | `64e18f3` | 1 | 52 / 52 / 92 | 122 / 139 / 161 | 127 | 0 | 165 | 0.83 | 11 | 262 |
|  | `64e18f3` | 2 | 56 / 56 / 99 | 339 / 351 / 368 | 318 | 0 | 159 | 0.84 | 183 | 423 |
|  | `64e18f3` | 3 | 50 / 49 / 90 | 80 / 81 / 122 | 102 | 0 | 151 | 0.84 | 5 | 159 |
| three servers at 80,000 a second | `4d7cf3e` | 1 | 91 / 94 / 123 | 169 / 197 / 197 | 162 | 0 | 62 | 0.98 | 10 | 253 |
|  | `4d7cf3e` | 2 | 100 / 103 / 131 | 214 / 203 / 215 | 175 | 0 | 62 | 0.98 | 10 | 265 |
|  | `4d7cf3e` | 3 | 78 / 78 / 111 | 132 / 142 / 183 | 144 | 0 | 61 | 0.99 | 7 | 211 |
|  | `64e18f3` | 1 | 316 / 359 / 250 | 760 / 911 / 517 | 686 | 0 | 67 | 0.91 | 87 | 1,085 |
|  | `64e18f3` | 2 | 1,364 / 1,602 / 1,528 | ∞ / ∞ / ∞ | ∞ | 98,151 | 82 | 1.15 | 891 | 4,512 |
|  | `64e18f3` | 3 | 173 / 197 / 207 | 288 / 392 / 370 | 304 | 0 | 65 | 0.93 | 44 | 533 |

Both builds kept 27 of 27 notices. The slowest drains took 4.5, 4.1 and 4.0 s before, and 4.8, 4.6 and 4.6 s now.

| medians | p99 of all (target: within 3%) | CPU for an operation (target: within 5%) |
| --- | --- | --- |
| calm `handover.json`: nine servers, 8,000 a second | 2.9% more | 3% less |
| `handover.json` with its replacements | **3.5% more** | 3% less |
| calm `driftline.json` at 0.1: six servers, 51,600 a second | **27% more**; 2% more in its best run | 5% less |
| three servers at 80,000 a second | **4.2 times** | **8% more** |

- **The target for p99, 60 / 60 / 100,** is met on `handover.json` in every run, calm or not. On a tenth of Driftline both builds miss it in every run.
- **Under heavy load the new build has the longer tail.** On a tenth of Driftline it was worse in every round. In its worst run the generator was 183 ms late.
- **At 80,000 a second** it failed 20% of the operations in one run, and none in two. `4d7cf3e` failed none, and was faster in every round.
  On other machines `4d7cf3e` collapsed at this rate in two runs of six, and `f86dcc1`, from before [the changes to admission](busy-servers.md), in four of six, failing 29 to 59%.
  Those runs are in this page's history, at `64e18f3`.

### Is it the gap between commits?

Since `d897e2e` a busy store begins its commits 3 ms apart. On another machine, `64e18f3` took turns with itself built with `busyCommitGap` at zero.
The warm-ups were 2 to 3 s, with no load before the first. The cores waited for the host for 1 to 6 s in each round of 73 s.

| workload | gap | run | p50 | p99 | p99 of all | failed | CPU µs/op | bytes | late | stall |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| three servers at 10,000 a second, 4 s | none | 1 | 44 / 44 / 85 | 85 / 71 / 98 | 89 | 0 | 319 | 1.05 | 1 | 110 |
|  | none | 2 | 44 / 44 / 84 | 50 / 51 / 90 | 86 | 0 | 319 | 1.05 | 1 | 92 |
|  | none | 3 | 44 / 44 / 83 | 49 / 48 / 92 | 85 | 0 | 283 | 1.05 | 1 | 99 |
|  | 3 ms | 1 | 46 / 46 / 86 | 54 / 55 / 93 | 88 | 0 | 234 | 1.04 | 1 | 97 |
|  | 3 ms | 2 | 47 / 47 / 87 | 53 / 53 / 92 | 89 | 0 | 257 | 1.04 | 1 | 97 |
|  | 3 ms | 3 | 47 / 46 / 87 | 51 / 51 / 91 | 88 | 0 | 253 | 1.04 | 1 | 94 |
| calm `driftline.json` at 0.1, 10 s | none | 1 | 51 / 51 / 91 | 145 / 139 / 198 | 149 | 0 | 178 | 0.84 | 27 | 226 |
|  | none | 2 | 49 / 49 / 90 | 101 / 101 / 135 | 108 | 0 | 173 | 0.84 | 8 | 186 |
|  | none | 3 | 50 / 50 / 90 | 94 / 93 / 128 | 105 | 0 | 177 | 0.84 | 8 | 166 |
|  | 3 ms | 1 | 1,872 / 1,946 / 2,679 | ∞ / ∞ / 6,668 | ∞ | 5,734 | 109 | 1.00 | 2,777 | 9,346 |
|  | 3 ms | 2 | 51 / 51 / 91 | 87 / 93 / 125 | 106 | 0 | 163 | 0.83 | 6 | 158 |
|  | 3 ms | 3 | 58 / 60 / 95 | 1,249 / 1,290 / 1,094 | 1,208 | 0 | 150 | 1.01 | 666 | 1,823 |
| three servers at 80,000 a second, 6 s | none | 1 | 182 / 188 / 198 | 423 / 588 / 433 | 417 | 0 | 67 | 0.93 | 38 | 674 |
|  | none | 2 | 271 / 497 / 246 | 559 / ∞ / 474 | 1,372 | 3,757 | 67 | 0.88 | 36 | 1,525 |
|  | none | 3 | 1,577 / 1,372 / 1,356 | ∞ / ∞ / ∞ | ∞ | 122,276 | 88 | 1.15 | 1,282 | 5,843 |
|  | 3 ms | 1 | 1,782 / 1,806 / 1,798 | ∞ / ∞ / ∞ | ∞ | 133,546 | 93 | 1.21 | 1,208 | 3,513 |
|  | 3 ms | 2 | 850 / 1,339 / 1,241 | ∞ / ∞ / ∞ | ∞ | 68,359 | 74 | 1.03 | 858 | 3,571 |
|  | 3 ms | 3 | 911 / 1,618 / 1,094 | ∞ / ∞ / ∞ | ∞ | 135,011 | 89 | 1.22 | 936 | 4,699 |

- **The gap costs 2 to 3 ms at the median, and saves a fifth of the CPU** at 10,000 a second.
- **On a calm tenth of Driftline, `64e18f3` fell far behind in two runs of three, and once failed 1.1% of the operations.** With the rounds above, that is three bad runs of six.
  There were none in three without the gap, and none in three of `4d7cf3e`. That points to the gap, but the runs are too few to show it.
  The generator was late in each bad run, so the cause may also lie in the client, which runs in the generator's process. It has not been traced.
- **At 80,000 a second the gap is not the whole cause.** With it, 14 to 28% of the operations failed. Without it, none, 1% and 25% did.

## The scoreboard

`scoreboard.json` for 60 s, in the same three rounds: nine servers, 16,200 operations a second, five replacements with notice and one silent death.

| run | add p50 | add p99 (target 70 / 70 / 110) | swap p99 | plain write p99 | stall (target 1,000) | slowest during the death | CPU µs/op |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 94 / 94 / 134 | **141 / 135 / 195** | 300 / 265 / 314 | 66 / 64 / 128 | 773 | 881 | 451 |
| 2 | 94 / 94 / 134 | **138 / 131 / 188** | 298 / 263 / 302 | 69 / 69 / 127 | 712 | 817 | 448 |
| 3 | 94 / 94 / 134 | **137 / 131 / 193** | 300 / 265 / 306 | 66 / 68 / 126 | 702 | 793 | 445 |

In every run the total was exact (129,718 adds), nothing failed, every notice was kept, and there was no false alarm. After the death, another server could be lost
in 1.4 s, and the copies were restored in 6.1 to 6.4 s. The runs share a seed, so the victim was in region c each time. [A death elsewhere costs more](../../results/updates.md#two-attempts-on-the-tail).

## The reports

The lines are in the order of the runs: [against the baseline and etcd](reports/side-by-side-64e18f3-4202402-etcd.jsonl), and
[against `4d7cf3e`](reports/side-by-side-64e18f3-4d7cf3e.jsonl), which is called `baseline` there. So is the build without the gap in [the last set](reports/side-by-side-64e18f3-commit-gap.jsonl).
[This filter](reports/side-by-side.jq) made each line from a run's report, with `jq -c -f`.
The whole reports were not kept.
