# Balance and swaps

The runs behind [the journal's entry](../balance.md). All shared one machine with much other work, so the times are noisy.
A row has the event, the failures and slowest call of the server's own clients and of the others, and the outcome. "Copies restored" and "settled" are
of the whole cluster, so the next event often prolongs them.

## Random deaths

The goal is an hour of `random-deaths.json` with no lost majority. [The first hour](narrow-placement.md#the-whole-hour) lost one to three deaths within 0.5 s.
**That stays open, whatever later runs give:** nothing can act in that time, and at least a tenth of the triples with one server in each region are a majority of some shard, in any placement of 15 servers.
Seed 1 has two such triples, so we estimate that about one of its hours in three loses a majority. Surviving one is chance.

Before running any, we fixed the further runs: one hour each of seeds 1 and 2 on one build, with any loss a failure and no run repeated. The plan was checked independently.

| build | seed | length | silent deaths | triples, one in each region, within 1.5 s | lost a majority | failed operations |
| --- | --- | --- | --- | --- | --- | --- |
| `4d7cf3e` | 1 | 330 s | 14 | 0 | **yes, at 281 s** | 152 |
| `4d7cf3e` | 2 | 900 s | 38 | 0 | no | 78 |
| `4394acf` | 1 | an hour | 104 before the loss | 2 | **yes, at 2,508 s** | 4,765 |
| `d1052e2`, a trial | 9 | 600 s | 37 | 0 | no | 0 |
| `f4bda56` | [1](reports/random-deaths-seed1-f4bda56.txt) | an hour | 166 | 2 | no | 0 |
| `f4bda56` | [2](reports/random-deaths-seed2-f4bda56.txt) | an hour | 136 | 0 | no | 0 |

Both of those hours passed their check of every object, kept all 132 notices and had no false alarm. Their thirty servers shared three cores. A swap took 1.8 and 1.7 s at the median,
but 40 of the 302 took over 2.5 s, and the slowest 7.8 s. The longest stalls were 2.7 and 3.1 s.

## Sole members

Thirty calm servers with five copies, and clients that follow their places, evenly spread. The reads that each server took, in one run each:

| | least | median | most | most over the mean |
| --- | --- | --- | --- | --- |
| before (`603ece3`) | 560 | 770 | 1,524 | 1.77 |
| cells of six (`fd911b7`) | 738 | 848 | 1,144 | 1.31 |

That was at 1,200 operations a second, where fixed costs hide the difference in CPU: the busiest server used 1.3 times the mean in both. At 3,500 a second both builds collapsed on the two cores that the run had.
Fifteen servers at 5,000 a second, on `fee79af`, used 0.16 to 0.20 of a core each, except for one in each region, which used 0.21 to 0.26.

## Sixty processes with next to no load

The first 130 s of `driftline-five.json`'s events at 200 operations a second, on three cores, just before `b28b0ed`. Thirteen events copied 2,329 shards, which is 1.05 shares each,
and no copy was abandoned. Another 128 seats were swapped before the measured time, probably in a false alarm. The slow swaps are probably due to sixty servers sharing three cores.

```text
5  replace  b23  0  0.0  0  327.5  drained in 2.7 s
20  replace  c18  0  447.4  0  1834.9  drained in 4.2 s
20  replace (silent death)  a55  0  428.7  0  1834.9  could lose another in 4.3 s, copies restored in 5.2 s, settled in 6.6 s
35  replace  b14  0  173.7  0  198.7  drained in 2.4 s
50  replace  b56  0  0.0  0  324.8  drained in 2.8 s
65  replace  b35  0  0.0  0  225.4  drained in 2.4 s
80  replace  a22  0  222.7  0  257.6  drained in 2.5 s
91  replace (silent death)  c6  0  0.0  0  436.3  could lose another in 1.8 s, copies restored in 3.4 s, settled in 6.4 s
95  replace  a67  0  0.0  0  1004.0  drained in 3.0 s
99  replace (silent death)  c45  0  1004.0  0  2666.4  could lose another in 2.0 s, copies restored in 3.3 s, settled in 8.9 s
104  replace (silent death)  b2  0  2666.4  0  1332.2  could lose another in 2.9 s, copies restored in 3.9 s, settled in 4.5 s
111  replace  c60  0  324.4  0  384.1  drained in 2.3 s
125  replace  c15  0  184.7  0  213.5  drained in 2.7 s
server CPU  8132 µs an operation, 0.03 cores a server
copied  120 MB within regions, 8.75 MB across
false alarms  0 running servers voted out
drains  9 of 9 kept their notice; the slowest took 4.2 s
balance  when settled, no server held over 1.03 times its region's mean
PASS driftline-five: 200 ops/s, p50 46.5 ms, p99 277.5 ms, worst window 1060.9 ms, 0 failed, 0 violations, 8132 µs CPU/op
```

## A death three seconds into a drain

```sh
theseus bench driftline --seed N --shards 384 --set servers=18 --set replicas=5 --set clients=600 --set objects=50000 --set ops_per_s=5500 \
  --set hot.0.writes_per_s=100 --set hot.0.reads_per_s=200 --set hot.0.writers=30 --set warmup_s=3 --duration 55s --sample 50 \
  --server-cores 2 --server-flags "--cache-mb 32 --log-level debug" \
  --set 'events=[{"do":"replace","at_s":1,"every_s":20,"notice_s":30},{"do":"replace","at_s":4,"every_s":20,"notice_s":0,"silent":true}]'
```

Everything ran on three cores, alternately.

```text
== 603ece3, seed 1
4  replace (silent death)  c6  0  2360.0  0  798.8  could lose another in 1.7 s, copies restored in 9.4 s, settled in 55.1 s
24  replace (silent death)  b11  0  1183.8  0  2196.7  could lose another in 2.8 s, copies restored in 13.7 s, settled in 35.0 s
44  replace (silent death)  c3  0  2280.6  0  1161.6  could lose another in 1.7 s, copies restored in 11.8 s, settled in 15.1 s
copied  1.7 GB within regions, 216 MB across
PASS driftline: 6704 ops/s, p50 109.3 ms, p99 379.9 ms, worst window 1232.9 ms, 0 failed, 0 violations, 378 µs CPU/op
== fd911b7, seed 1
4  replace (silent death)  c6  0  919.0  0  620.9  could lose another in 1.7 s, copies restored in 11.8 s, settled in 11.8 s
24  replace (silent death)  b11  0  984.5  0  1512.2  could lose another in 1.6 s, copies restored in 14.3 s, settled in 14.3 s
44  replace (silent death)  c3  0  1847.2  0  642.1  could lose another in 1.7 s, copies restored in 13.1 s, settled in 13.1 s
copied  1.2 GB within regions, 128 MB across
PASS driftline: 6704 ops/s, p50 96.5 ms, p99 332.8 ms, worst window 579.6 ms, 0 failed, 0 violations, 375 µs CPU/op
== 603ece3, seed 2
4  replace (silent death)  c19  0  922.8  0  383.9  could lose another in 1.6 s, copies restored in 3.2 s, settled in 12.0 s
24  replace (silent death)  a1  0  1230.6  0  677.8  could lose another in 2.2 s, copies restored in 11.8 s, settled in 36.5 s
44  replace (silent death)  a13  0  945.7  0  769.1  could lose another in 2.4 s, copies restored in 14.0 s, settled in 16.4 s
copied  1.5 GB within regions, 3.73 MB across
PASS driftline: 6723 ops/s, p50 96.0 ms, p99 246.3 ms, worst window 353.3 ms, 0 failed, 0 violations, 372 µs CPU/op
== fd911b7, seed 2
4  replace (silent death)  c19  0  872.7  0  471.8  could lose another in 1.5 s, copies restored in 2.8 s, settled in 9.2 s
24  replace (silent death)  a1  0  982.0  0  1271.6  could lose another in 1.6 s, copies restored in 13.8 s, settled in 13.8 s
44  replace (silent death)  a13  0  1304.4  0  1071.1  could lose another in 1.7 s, copies restored in 14.1 s, settled in 17.6 s
copied  1.0 GB within regions, 92.9 MB across
PASS driftline: 6723 ops/s, p50 91.9 ms, p99 225.8 ms, worst window 279.6 ms, 0 failed, 0 violations, 369 µs CPU/op
== 603ece3, seed 3
4  replace (silent death)  a13  0  1629.1  0  1555.6  could lose another in 1.9 s, copies restored in 12.5 s, settled in 55.9 s
24  replace (silent death)  a19  0  1096.9  0  1440.4  could lose another in 1.7 s, copies restored in 13.1 s, settled in 35.9 s
44  replace (silent death)  a16  0  1606.9  0  1849.7  could lose another in 2.6 s, copies restored in 15.4 s, settled in 15.9 s
copied  1.8 GB within regions, 117 MB across
PASS driftline: 6696 ops/s, p50 117.5 ms, p99 673.8 ms, worst window 1118.2 ms, 0 failed, 0 violations, 375 µs CPU/op
== fd911b7, seed 3
4  replace (silent death)  a13  0  2358.5  0  965.6  could lose another in 1.9 s, copies restored in 14.9 s, settled in 53.7 s
24  replace (silent death)  a19  0  1059.8  0  917.6  could lose another in 2.3 s, copies restored in 12.9 s, settled in 33.7 s
44  replace (silent death)  a16  0  2718.3  0  3390.6  could lose another in 2.0 s, copies restored in 13.7 s, settled in 13.7 s
copied  1.5 GB within regions, 137 MB across
PASS driftline: 6696 ops/s, p50 122.6 ms, p99 612.4 ms, worst window 931.8 ms, 0 failed, 0 violations, 378 µs CPU/op
```

The same with 12 servers and an event every 15 s, for the first attempt. The machine was two to four times as busy in the runs of `d1052e2` and the last two of `fee79af` as in the first three.

```text
== fee79af, 3 copies, 7000 a second
4  replace (silent death)  c6  0  1160.8  0  520.6  could lose another in 1.5 s, copies restored in 5.5 s, settled in 9.2 s
19  replace (silent death)  a1  0  1181.0  0  649.0  could lose another in 2.3 s, copies restored in 9.0 s, settled in 30.5 s
34  replace (silent death)  c9  0  789.3  0  472.8  could lose another in 2.0 s, copies restored in 8.7 s, settled in 15.5 s
copied  1.3 GB within regions, 538 MB across
PASS driftline: 8196 ops/s, p50 69.9 ms, p99 166.4 ms, worst window 308.2 ms, 0 failed, 0 violations, 285 µs CPU/op
== fee79af, 5 copies, 7500 a second
4  replace (silent death)  c6  0  1266.4  0  1265.8  could lose another in 1.7 s, copies restored in 13.8 s, settled in 47.5 s
19  replace (silent death)  a1  0  999.0  0  1265.8  could lose another in 2.0 s, copies restored in 14.0 s, settled in 32.5 s
34  replace (silent death)  c9  0  1254.4  0  879.0  could lose another in 1.8 s, copies restored in 16.0 s, settled in 17.5 s
copied  2.4 GB within regions, 63 MB across
PASS driftline: 8706 ops/s, p50 108.3 ms, p99 394.2 ms, worst window 608.3 ms, 0 failed, 0 violations, 290 µs CPU/op
== fee79af, 5 copies, 10000 a second
4  replace (silent death)  b2  0  1609.7  24360  14166.5  could lose another in 3.8 s, copies restored in 28.9 s, settled in 52.4 s
20  replace (silent death)  c15  409  6251.2  23931  14166.5  could lose another in 3.8 s, copies restored in 13.1 s, settled in 36.6 s
36  replace (silent death)  a1  3132  9358.1  17789  14166.5  could lose another in 11.6 s, copies restored in 18.5 s, settled in 20.7 s
copied  1.4 GB within regions, 210 MB across
PASS driftline: 10329 ops/s, p50 1060.9 ms, p99 inf ms, worst window inf ms, 39315 failed, 0 violations, 233 µs CPU/op
== d1052e2, 5 copies, 7500 a second
4  replace (silent death)  c6  0  1205.8  8  5017.3  could lose another in 1.6 s, copies restored in 31.0 s, settled in 48.2 s
19  replace (silent death)  a1  0  1862.8  8  5017.3  could lose another in 2.0 s, copies restored in 15.9 s, settled in 33.2 s
34  replace (silent death)  c9  8  5017.3  0  1954.2  could lose another in 2.2 s, copies restored in 14.9 s, settled in 17.9 s
copied  2.2 GB within regions, 125 MB across
PASS driftline: 8706 ops/s, p50 151.0 ms, p99 1593.3 ms, worst window 2400.3 ms, 8 failed, 0 violations, 295 µs CPU/op
== fee79af, 5 copies, 8500 a second
4  replace (silent death)  b2  0  1376.5  0  3058.3  could lose another in 2.9 s, copies restored in 24.2 s, settled in 48.3 s
19  replace (silent death)  c15  0  3058.3  0  2326.1  could lose another in 2.2 s, copies restored in 9.3 s, settled in 33.4 s
34  replace (silent death)  a1  0  2101.9  630  6381.0  could lose another in 4.3 s, copies restored in 15.2 s, settled in 18.4 s
copied  1.7 GB within regions, 138 MB across
PASS driftline: 9702 ops/s, p50 156.2 ms, p99 3285.0 ms, worst window inf ms, 630 failed, 0 violations, 253 µs CPU/op
== d1052e2, 5 copies, 8500 a second
4  replace (silent death)  b2  0  1866.8  19770  12799.6  could lose another in 2.6 s, copies restored in 20.5 s, settled in 48.5 s
26  replace (silent death)  c15  1295  9872.2  18717  12521.7  could lose another in 4.3 s, copies restored in 25.3 s, settled in 27.0 s
36  replace (silent death)  a1  2897  9672.3  9949  11018.2  could lose another in 5.5 s, copies restored in 14.7 s, settled in 16.4 s
copied  1.0 GB within regions, 119 MB across
PASS driftline: 8880 ops/s, p50 1937.4 ms, p99 inf ms, worst window inf ms, 37601 failed, 0 violations, 331 µs CPU/op
== d1052e2, 3 copies, 7000 a second
4  replace (silent death)  c6  0  1189.3  0  567.0  could lose another in 1.5 s, copies restored in 6.2 s, settled in 45.3 s
19  replace (silent death)  a1  0  881.5  0  499.1  could lose another in 1.6 s, copies restored in 8.1 s, settled in 30.3 s
34  replace (silent death)  c9  0  882.4  0  492.3  could lose another in 1.6 s, copies restored in 12.0 s, settled in 15.3 s
copied  1.4 GB within regions, 529 MB across
PASS driftline: 8196 ops/s, p50 77.6 ms, p99 208.4 ms, worst window 373.8 ms, 0 failed, 0 violations, 292 µs CPU/op
== fee79af, 3 copies, 9500 a second
4  replace (silent death)  b2  0  1398.3  0  976.6  could lose another in 2.8 s, copies restored in 7.7 s, settled in 44.7 s
19  replace (silent death)  c15  0  927.2  0  407.9  could lose another in 1.5 s, copies restored in 4.0 s, settled in 29.7 s
34  replace (silent death)  a1  0  895.9  0  547.0  could lose another in 1.7 s, copies restored in 7.7 s, settled in 14.7 s
copied  989 MB within regions, 346 MB across
PASS driftline: 10702 ops/s, p50 91.4 ms, p99 239.1 ms, worst window 414.7 ms, 0 failed, 0 violations, 217 µs CPU/op
== d1052e2, 3 copies, 9500 a second
4  replace (silent death)  b2  0  1366.7  0  643.0  could lose another in 1.6 s, copies restored in 7.7 s, settled in 45.2 s
19  replace (silent death)  c15  0  890.7  0  508.6  could lose another in 1.7 s, copies restored in 7.3 s, settled in 30.2 s
34  replace (silent death)  a1  0  1406.1  0  469.9  could lose another in 1.7 s, copies restored in 7.8 s, settled in 15.2 s
copied  1.0 GB within regions, 363 MB across
PASS driftline: 10702 ops/s, p50 86.8 ms, p99 257.5 ms, worst window 369.7 ms, 0 failed, 0 violations, 221 µs CPU/op
```
