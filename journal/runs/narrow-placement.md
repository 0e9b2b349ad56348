# Narrow placement and five copies

The runs behind [the journal's entry](../narrow-placement.md). All were on one shared machine that was heavily loaded, so the times are noisy.

## The first 330 s of `random-deaths.json`

```sh
theseus bench random-deaths --duration 330s --server-cores 2 --server-flags "--cache-mb 16"
```

With 4d7cf3e's servers, three deaths in 4.7 s at 281 s cost about half the objects:

```text
10    replace (silent death)  a10      1                    273.8       0               403.9       could lose another in 4.5 s, copies restored in 4.5 s, settled in 4.7 s
20    replace                 b14      0                    50.9        0               93.4        drained in 2.2 s
32    replace (silent death)  c9       3                    409.0       3               664.4       could lose another in 8.5 s, copies restored in 9.0 s, settled in 9.5 s
36    replace (silent death)  c12      1                    664.4       2               360.5       could lose another in 5.4 s, copies restored in 5.4 s, settled in 5.9 s
56    replace                 c18      0                    100.5       0               97.7        drained in 2.5 s
60    replace                 a4       0                    49.4        1               362.6       drained in 2.4 s
62    replace                 c20      0                    240.4       1               362.6       drained in 3.3 s
64    replace (silent death)  b5       1                    346.8       0               362.6       could lose another in 5.5 s, copies restored in 5.5 s, settled in 6.0 s
78    replace (silent death)  b2       2                    545.3       2               278.0       could lose another in 4.8 s, copies restored in 4.8 s, settled in 5.3 s
149   replace (silent death)  a7       1                    344.5       1               283.4       could lose another in 4.6 s, copies restored in 4.6 s, settled in 4.9 s
181   replace (silent death)  a1       0                    344.1       0               347.9       could lose another in 4.9 s, copies restored in 4.9 s, settled in 5.2 s
210   replace                 c22      0                    133.5       0               137.4       drained in 2.4 s
217   replace (silent death)  a16      2                    409.8       0               309.2       could lose another in 5.3 s, copies restored in 5.3 s, settled in 5.3 s
244   replace (silent death)  c15      0                    0.0         1               288.8       could lose another in 5.0 s, copies restored in 5.0 s, settled in 5.5 s
261   replace (silent death)  a21      3                    345.3       0               407.5       could lose another in 4.6 s, copies restored in 4.6 s, settled in 5.3 s
276   replace (silent death)  a30      2                    547.2       0               413.2       copies restored never, settled never
279   replace (silent death)  c6       0                    0.0         6               517.4       copies restored never, settled never
281   replace (silent death)  b23      0                    0.0         10              517.4       copies restored never, settled never
304   replace                 b17      0                    46.1        70              409.4       1 of 1 MISSED THE NOTICE, copies restored never, settled never
325   replace (silent death)  b33      2                    45.0        16              409.4       could lose another in 5.4 s, copies restored never, settled never
failures        104 read unavailable, such as "unavailable: the object's servers are overloaded, or a majority of them did not answer in time (context deadline exceede"
failures        35 write outcome unknown, such as "outcome unknown: 127.0.0.1:20104 hadn't answered: context deadline exceeded"
failures        13 write unavailable, such as "unavailable: the object's servers are overloaded, or a majority of them did not answer in time (context deadline exceede"
false alarms    0 running servers voted out
drains          5 of 6 kept their notice; the slowest took 30.0 s
PROBLEM: the read-back of part a 0/1 found 0 objects missing and 0 corrupt, and couldn't read 1533; such as bench/object/255: unavailable: the object's servers are overloaded, or a majority 
PROBLEM: the read-back of part b 0/1 found 0 objects missing and 0 corrupt, and couldn't read 1559; such as bench/object/3632: unavailable: the object's servers are overloaded, or a majority
PROBLEM: the read-back of part c 0/1 found 0 objects missing and 0 corrupt, and couldn't read 1791; such as bench/object/7140: unavailable: the object's servers are overloaded, or a majority
FAILED: 72437 operations checked (every object), 5117 objects read back
FAIL random-deaths: 200 ops/s, p50 43.4 ms, p99 129.3 ms, worst window inf ms, 152 failed, 0 violations, 5990 µs CPU/op
```

With narrow placement and stand-ins, just before 6655f72:

```text
10    replace (silent death)  a10      0                    0.0         0               365.4       could lose another in 1.8 s, copies restored in 3.3 s, settled in 4.5 s
20    replace                 b14      0                    46.6        0               92.7        drained in 2.2 s
32    replace (silent death)  c9       0                    0.0         0               682.9       could lose another in 1.5 s, copies restored in 3.0 s, settled in 8.7 s
36    replace (silent death)  c12      0                    682.9       0               285.6       could lose another in 1.7 s, copies restored in 2.9 s, settled in 5.2 s
56    replace                 c18      0                    133.3       0               252.6       drained in 2.6 s
60    replace                 a4       0                    102.3       0               844.0       drained in 2.7 s
62    replace                 c20      0                    182.9       0               844.0       drained in 3.7 s
64    replace (silent death)  b5       0                    844.0       0               421.0       could lose another in 2.0 s, copies restored in 3.8 s, settled in 4.8 s
78    replace (silent death)  b2       0                    391.3       0               325.9       could lose another in 1.6 s, copies restored in 3.3 s, settled in 5.1 s
149   replace (silent death)  a7       0                    389.9       0               414.1       could lose another in 1.6 s, copies restored in 3.1 s, settled in 4.4 s
181   replace (silent death)  a1       0                    346.2       0               360.1       could lose another in 1.7 s, copies restored in 3.2 s, settled in 3.9 s
210   replace                 c22      0                    87.9        0               128.5       drained in 2.4 s
217   replace (silent death)  a16      0                    0.0         0               287.1       could lose another in 1.5 s, copies restored in 3.3 s, settled in 3.5 s
244   replace (silent death)  c15      0                    779.0       0               409.7       could lose another in 1.5 s, copies restored in 3.0 s, settled in 3.7 s
261   replace (silent death)  a21      0                    589.9       0               362.8       could lose another in 1.6 s, copies restored in 2.8 s, settled in 5.8 s
276   replace (silent death)  a30      0                    551.2       0               417.9       could lose another in 1.5 s, copies restored in 3.3 s, settled in 10.8 s
279   replace (silent death)  c6       0                    0.0         0               417.9       could lose another in 1.7 s, copies restored in 6.0 s, settled in 7.9 s
281   replace (silent death)  b23      0                    347.2       0               417.9       could lose another in 2.1 s, copies restored in 4.1 s, settled in 6.1 s
304   replace                 b17      0                    46.6        0               106.5       drained in 2.1 s
325   replace (silent death)  b33      0                    0.0         0               411.5       could lose another in 2.4 s, copies restored in 3.1 s, settled in 3.9 s
failures        none
false alarms    0 running servers voted out
drains          6 of 6 kept their notice; the slowest took 3.7 s
PASS random-deaths: 201 ops/s, p50 44.2 ms, p99 124.7 ms, worst window 312.3 ms, 0 failed, 0 violations, 7460 µs CPU/op
```

The file's seed also has three deaths within one second at 1,430 s and at 2,509 s. No detector beats those, and the model gives each a 10 to 20% chance of striking one replica set.

## The whole hour

One run, at `4394acf` ([report](reports/random-deaths-4394acf.txt)). **It lost a majority after 42 minutes**, so the goal of an hour is missed. We did not run it again, or with another seed.

- Until 2,508 s there were 104 silent deaths and 53 replacements, and no operation failed. That includes the three deaths within a second at 1,430 s.
- A death's shards could lose another server after 1.4 s at the median. Five of the 104 took over 2.5 s, and the slowest took 4.5 s. The machine was at times four times oversubscribed.
- At 2,508.2, 2,508.5 and 2,508.7 s, a server died in each region. From then on 80 of the 2,048 shards refused every call. Half a second is less than it takes to notice the first death.
- No answer was wrong. The read-back stops at the first object that keeps failing, so it covered only 3,252 of the 10,000 objects.

## A drain and a death, scattered against narrow

```sh
theseus bench two-deaths --seed N --set replicas=R --set servers=15 --set objects=50000 --set ops_per_s=2500 --set clients=90 \
  --set hot.0.writes_per_s=100 --set hot.0.reads_per_s=100 --set hot.0.writers=30 --set warmup_s=2 --duration 18s --sample 20 \
  --server-cores 2 --server-flags "--cache-mb 32" --set 'events=[{"do":"replace","at_s":1,"notice_s":10,"target":"region:b"},
  {"do":"replace","at_s":12,"notice_s":0,"silent":true,"target":"region:a"}]'
```

Seeds 1 to 3. A region's row has its count, failures, floor, p50, p99, p99.9 and worst window. The bytes across regions include two events' copying and gossip in 18 s.

```text
== 5 copies, 5283bfb
a all 16763 25 40 44.9 134.7 inf 328.7
b all 16145 0 40 45.2 111.4 183.8 154.1
c all 16081 0 80 84.7 108.3 130.3 111.9
1 replace b5 0 111.2 3 425.1 drained in 7.0 s
12 replace (silent death) a1 21 425.1 4 355.7 could lose another in 1.7 s, copies restored in 7.3 s, settled in 9.5 s
across regions 7.25 KB an operation, which is 1.55 times two copies of the 115 MB written
copied 526 MB within regions, 44.6 MB across
false alarms 0 running servers voted out
balance when settled, no server held over 1.02 times its region's mean
PASS two-deaths: 2720 ops/s, p50 49.5 ms, p99 124.2 ms, worst window 170.5 ms, 25 failed, 0 violations, 1333 µs CPU/op

== 5 copies, c89b565
a all 16763 0 40 42.6 72.4 345.1 257.5
b all 16145 0 40 42.6 82.2 108.3 106.8
c all 16081 0 80 82.7 91.9 106.2 95.0
1 replace b5 0 66.3 0 166.6 drained in 5.6 s
12 replace (silent death) a1 0 624.8 0 272.2 could lose another in 1.2 s, copies restored in 5.3 s, settled in 6.5 s
across regions 6.22 KB an operation, which is 1.32 times two copies of the 115 MB written
copied 827 MB within regions, 158 KB across
false alarms 0 running servers voted out
balance when settled, no server held over 1.05 times its region's mean
PASS two-deaths: 2722 ops/s, p50 43.9 ms, p99 90.4 ms, worst window 108.3 ms, 0 failed, 0 violations, 1751 µs CPU/op

== 5 copies, 5283bfb
a all 16409 27 40 43.4 124.7 inf 347.1
b all 16104 0 40 43.4 92.9 167.4 148.0
c all 16024 0 80 83.2 102.7 122.1 106.8
1 replace b5 0 57.6 0 176.2 drained in 6.6 s
12 replace (silent death) a7 25 490.8 2 351.5 could lose another in 1.8 s, copies restored in 7.3 s, settled in 9.5 s
across regions 6.69 KB an operation, which is 1.44 times two copies of the 113 MB written
copied 530 MB within regions, 18.2 MB across
false alarms 0 running servers voted out
balance when settled, no server held over 1.02 times its region's mean
PASS two-deaths: 2695 ops/s, p50 46.5 ms, p99 106.2 ms, worst window 149.0 ms, 27 failed, 0 violations, 1541 µs CPU/op

== 5 copies, c89b565
a all 16409 0 40 43.4 76.5 349.2 161.3
b all 16104 0 40 43.4 86.8 111.4 92.4
c all 16024 0 80 83.2 97.5 123.1 105.2
1 replace b5 0 94.2 0 146.0 drained in 5.8 s
12 replace (silent death) a7 0 601.5 0 452.3 could lose another in 1.3 s, copies restored in 6.5 s, settled in 7.5 s
across regions 6.19 KB an operation, which is 1.33 times two copies of the 113 MB written
copied 676 MB within regions, 47.9 KB across
false alarms 0 running servers voted out
balance when settled, no server held over 1.05 times its region's mean
PASS two-deaths: 2696 ops/s, p50 45.4 ms, p99 94.0 ms, worst window 108.8 ms, 0 failed, 0 violations, 1415 µs CPU/op

== 5 copies, 5283bfb
a all 16442 14 40 43.4 126.2 416.8 261.6
b all 16021 0 40 43.1 92.9 167.4 149.0
c all 16041 0 80 83.2 98.0 110.8 102.7
1 replace b5 0 60.0 0 128.0 drained in 5.2 s
12 replace (silent death) a7 12 426.3 2 1050.0 could lose another in 1.7 s, copies restored in 6.7 s, settled in 9.0 s
across regions 7.91 KB an operation, which is 1.69 times two copies of the 113 MB written
copied 549 MB within regions, 70.7 MB across
false alarms 0 running servers voted out
balance when settled, no server held over 1.05 times its region's mean
PASS two-deaths: 2694 ops/s, p50 45.7 ms, p99 102.7 ms, worst window 146.9 ms, 14 failed, 0 violations, 1630 µs CPU/op

== 5 copies, c89b565
a all 16442 0 40 43.1 144.9 523.3 241.2
b all 16021 0 40 43.4 127.7 187.9 169.5
c all 16041 0 80 83.2 109.3 130.8 118.0
1 replace b5 0 55.9 0 165.3 drained in 5.1 s
12 replace (silent death) a7 0 790.7 0 416.1 could lose another in 1.5 s, copies restored in 7.7 s, settled in 10.5 s
across regions 6.34 KB an operation, which is 1.35 times two copies of the 114 MB written
copied 523 MB within regions, 0 B across
false alarms 0 running servers voted out
balance when settled, no server held over 1.05 times its region's mean
PASS two-deaths: 2695 ops/s, p50 47.2 ms, p99 127.7 ms, worst window 176.6 ms, 0 failed, 0 violations, 1428 µs CPU/op

== 3 copies, 5283bfb
a all 16763 8 40 42.4 123.6 330.8 217.6
b all 16145 0 40 42.4 83.7 149.0 145.9
c all 16081 0 80 82.2 88.3 98.6 89.9
1 replace b5 0 52.9 0 140.8 drained in 4.1 s
12 replace (silent death) a1 8 427.5 0 829.8 could lose another in 2.0 s, copies restored in 4.2 s, settled in 6.2 s
across regions 8.45 KB an operation, which is 1.80 times two copies of the 115 MB written
copied 342 MB within regions, 142 MB across
false alarms 0 running servers voted out
balance when settled, no server held over 1.02 times its region's mean
PASS two-deaths: 2721 ops/s, p50 43.1 ms, p99 89.3 ms, worst window 125.7 ms, 8 failed, 0 violations, 1174 µs CPU/op

== 3 copies, c89b565
a all 16763 0 40 42.1 123.6 412.7 283.6
b all 16145 0 40 42.1 83.2 148.0 145.9
c all 16081 0 80 82.2 87.3 95.5 88.8
1 replace b5 0 74.6 0 103.2 drained in 3.9 s
12 replace (silent death) a1 0 710.1 0 435.4 could lose another in 1.4 s, copies restored in 5.0 s, settled in 5.3 s
across regions 8.35 KB an operation, which is 1.78 times two copies of the 115 MB written
copied 301 MB within regions, 141 MB across
false alarms 0 running servers voted out
balance when settled, no server held over 1.05 times its region's mean
PASS two-deaths: 2722 ops/s, p50 42.6 ms, p99 89.9 ms, worst window 146.9 ms, 0 failed, 0 violations, 1250 µs CPU/op

== 3 copies, 5283bfb
a all 16409 11 40 42.1 123.1 293.9 133.6
b all 16104 0 40 42.1 84.2 146.9 145.9
c all 16024 0 80 82.2 86.8 91.9 88.8
1 replace b5 0 47.7 0 99.7 drained in 4.5 s
12 replace (silent death) a7 8 492.1 3 288.3 could lose another in 1.8 s, copies restored in 6.3 s, settled in 6.3 s
across regions 8.74 KB an operation, which is 1.88 times two copies of the 113 MB written
copied 364 MB within regions, 154 MB across
false alarms 0 running servers voted out
balance when settled, no server held over 1.02 times its region's mean
PASS two-deaths: 2696 ops/s, p50 42.6 ms, p99 87.3 ms, worst window 124.2 ms, 11 failed, 0 violations, 1324 µs CPU/op

== 3 copies, c89b565
a all 16409 0 40 42.6 125.7 587.8 300.0
b all 16104 0 40 42.6 86.8 148.0 144.9
c all 16024 0 80 82.7 97.5 162.3 126.2
1 replace b5 0 142.1 0 235.3 drained in 4.3 s
12 replace (silent death) a7 0 714.0 0 312.5 could lose another in 1.5 s, copies restored in 5.3 s, settled in 7.3 s
across regions 8.69 KB an operation, which is 1.87 times two copies of the 113 MB written
copied 288 MB within regions, 153 MB across
false alarms 0 running servers voted out
balance when settled, no server held over 1.05 times its region's mean
PASS two-deaths: 2696 ops/s, p50 44.2 ms, p99 106.2 ms, worst window 146.9 ms, 0 failed, 0 violations, 1096 µs CPU/op

== 3 copies, 5283bfb
a all 16442 13 40 42.6 123.6 431.1 269.3
b all 16021 0 40 42.4 84.7 148.0 88.8
c all 16041 0 80 82.7 89.3 97.5 91.4
1 replace b5 0 52.6 0 108.0 drained in 4.0 s
12 replace (silent death) a7 10 512.0 3 291.2 could lose another in 1.5 s, copies restored in 5.0 s, settled in 6.8 s
across regions 8.63 KB an operation, which is 1.85 times two copies of the 113 MB written
copied 331 MB within regions, 152 MB across
false alarms 0 running servers voted out
balance when settled, no server held over 1.04 times its region's mean
PASS two-deaths: 2694 ops/s, p50 43.6 ms, p99 89.3 ms, worst window 126.2 ms, 13 failed, 0 violations, 1145 µs CPU/op

== 3 copies, c89b565
a all 16442 0 40 42.6 132.6 439.3 289.8
b all 16021 0 40 42.6 97.5 154.1 148.0
c all 16041 0 80 82.7 109.8 136.7 124.2
1 replace b5 0 67.9 0 113.5 drained in 4.0 s
12 replace (silent death) a7 0 745.0 0 431.0 could lose another in 1.5 s, copies restored in 6.0 s, settled in 8.5 s
across regions 8.54 KB an operation, which is 1.82 times two copies of the 114 MB written
copied 292 MB within regions, 144 MB across
false alarms 0 running servers voted out
balance when settled, no server held over 1.05 times its region's mean
PASS two-deaths: 2695 ops/s, p50 44.2 ms, p99 123.6 ms, worst window 150.0 ms, 0 failed, 0 violations, 1140 µs CPU/op
```
