# Three servers: `2f22c6a` against `417efe0`, the skeleton and etcd

*Old* is `417efe0` and *new* is `2f22c6a`. All 24 runs that were started are below. The 21 of Theseus and etcd passed their check of atomicity. The skeleton's histories were not checked.

## Against the targets

Each cell is the median of three runs, with the worst in brackets. A latency over the floor is that of the run's worst region. The rate is 15,000 operations a second unless the row says otherwise.

| | old | new | skeleton | target | met |
| --- | --- | --- | --- | --- | --- |
| CPU for an operation, µs | 222 (232) | 149 (152) | 71 (79) | 0.55 of old | no: 0.67 |
| allocations | 46.1 (46.2) | 19.6 (19.6) | 1.8 (1.8) | 15 | no |
| kB allocated | 12.6 (12.6) | 3.0 (3.1) | 0.3 (0.3) | 2 | no |
| system calls | not counted | not counted | 4.9 (5.0) | 6.5 | |
| context switches | 2.0 (2.0) | 1.1 (1.1) | 0.8 (0.8) | 1 | no |
| a server's mean memory, MB | 1,010 (1,095) | 232 (235) | | 500 | yes, with a fifth of the file's objects |
| p50 over the floor, ms | 1.9 (2.4) | 3.5 (3.5) | 2.7 (2.9) | | |
| p99 over the floor, ms | 23 (25) | 13 (16) | 6 (6) | 8 | no |
| p99.9 over the floor, ms | 44 (49) | 46 (47) | 7 (7) | 15 | no |
| p99 over the floor at 30,000 a second, ms | 56 (290) | 36 (37) | | 12 | no |

**The median is 1.6 ms worse than the old build's, and p99.9 is no better.** In regions a and b, p99.9 was 84 to 87 ms in every new run, and 57 to 81 ms in the old ones.
That is two round trips. It would fit [writes that wait for their client's last one](../order-of-calls.md#what-it-costs), but it was not traced.

The benchmark counts system calls with a kernel tracepoint, and got no count on this machine. [An earlier series](loop-and-rollout.md) has them. The skeleton counts its own.

## Conditions

One virtual machine with 32 cores (AMD EPYC) and one disk ran nothing else. Delays were emulated. Each of three rounds ran, in this order: old at both rates, new at both rates, etcd, the skeleton, and the two runs with a kill.

- The workload is `three-servers.json` with 20,000 objects, 3 s of warm-up and 15 s measured. For 30,000 a second, every rate in it is doubled. Both builds ran under the new build's generator.
- Theseus and the skeleton had TLS. etcd 3.7.4 had none ([what it is given](../../compare/README.md#what-etcd-is-given)).
- Each server of Theseus and etcd was pinned to two cores. The skeleton's three servers shared six. It has its own generator, with the same traffic.
- etcd used 4.4 to 4.7 of its six cores, so its latency probably includes queueing. Its generator, which also carries the emulated links, ran late as well.

This repeats the calm runs of the new build and etcd, without TLS:

```sh
compare/run.sh -s 'current etcd' -d 15s -x warmup_s=3 -x objects=20000 workloads/three-servers.json
```

## Every calm run

No call failed. Latencies are in ms from a / b / c, and the floor is 40 / 40 / 80. Costs are for an operation. Memory is a server's mean and the highest, without the page cache.

| system | rate | p50 | p99 | p99.9 | CPU, µs | allocations | bytes allocated | switches | bytes between regions | memory, MB | generator late at p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old | 15,000 | 42.2 / 42.2 / 82.4 | 65.3 / 63.7 / 99.8 | 79.9 / 77.3 / 123.9 | 222 | 45.9 | 12,579 | 2.0 | 4,197 | 1,095 / 1,289 | 1.4 |
| old | 15,000 | 41.5 / 41.5 / 81.4 | 50.4 / 50.2 / 91.1 | 57.6 / 56.6 / 114.7 | 222 | 46.2 | 12,436 | 2.0 | 4,202 | 995 / 1,089 | 1.0 |
| old | 15,000 | 41.7 / 41.5 / 81.9 | 61.4 / 63.0 / 100.4 | 78.9 / 81.4 / 128.5 | 232 | 46.1 | 12,597 | 1.8 | 4,216 | 1,010 / 1,057 | 1.1 |
| new | 15,000 | 43.3 / 43.3 / 83.5 | 52.7 / 52.2 / 89.6 | 84.5 / 84.0 / 115.7 | 149 | 19.6 | 3,074 | 1.1 | 4,214 | 215 / 304 | 1.1 |
| new | 15,000 | 43.3 / 43.3 / 83.5 | 52.0 / 52.2 / 91.7 | 84.0 / 85.5 / 119.3 | 152 | 19.5 | 3,046 | 1.0 | 4,212 | 235 / 309 | 1.1 |
| new | 15,000 | 43.0 / 43.3 / 83.5 | 50.7 / 56.3 / 90.6 | 84.5 / 87.0 / 120.3 | 145 | 19.6 | 3,041 | 1.1 | 4,215 | 232 / 314 | 1.1 |
| skeleton | 15,000 | 42.6 / 42.6 / 82.7 | 45.4 / 45.4 / 85.2 | 46.0 / 46.0 / 86.3 | 63 | 1.8 | 256 | 0.8 |  |  | 0.7 |
| skeleton | 15,000 | 42.9 / 42.9 / 82.7 | 46.0 / 46.0 / 85.8 | 46.7 / 46.7 / 86.8 | 79 | 1.8 | 258 | 0.8 |  |  | 0.7 |
| skeleton | 15,000 | 42.6 / 42.6 / 82.7 | 45.7 / 45.7 / 85.8 | 46.5 / 46.2 / 86.3 | 71 | 1.8 | 247 | 0.8 |  |  | 0.7 |
| etcd | 15,000 | 193 / 100 / 268 | 373 / 239 / 528 | 428 / 293 / 602 | 296 |  |  |  | 5,421 | 954 / 1,153 | 12 |
| etcd | 15,000 | 230 / 124 / 307 | 406 / 283 / 676 | 455 / 344 / 786 | 310 |  |  |  | 5,429 | 951 / 1,138 | 30 |
| etcd | 15,000 | 197 / 101 / 264 | 393 / 279 / 524 | 455 / 324 / 598 | 291 |  |  |  | 5,432 | 958 / 1,170 | 13 |
| old | 30,000 | 45.1 / 45.3 / 86.0 | 225.3 / 329.7 / 218.1 | 346.1 / 413.7 / 317.4 | 143 | 41.9 | 12,519 | 0.5 | 4,169 | 1,121 / 1,280 | 1.8 |
| old | 30,000 | 45.1 / 45.1 / 85.5 | 90.6 / 92.7 / 127.0 | 116.2 / 119.8 / 165.9 | 143 | 41.6 | 12,218 | 0.5 | 4,121 | 1,108 / 1,208 | 2.0 |
| old | 30,000 | 45.1 / 44.8 / 85.5 | 90.6 / 96.3 / 133.1 | 135.2 / 144.4 / 172.0 | 141 | 41.7 | 12,232 | 0.5 | 4,127 | 1,109 / 1,217 | 2.1 |
| new | 30,000 | 44.8 / 44.5 / 84.5 | 58.4 / 62.0 / 98.3 | 84.5 / 88.1 / 151.6 | 100 | 17.0 | 2,811 | 0.5 | 4,117 | 251 / 321 | 1.3 |
| new | 30,000 | 49.2 / 48.6 / 86.5 | 72.2 / 76.8 / 110.1 | 93.7 / 91.7 / 157.7 | 109 | 16.9 | 2,848 | 0.5 | 4,102 | 247 / 305 | 1.6 |
| new | 30,000 | 45.8 / 45.8 / 85.5 | 73.2 / 76.3 / 103.9 | 93.7 / 90.6 / 153.6 | 104 | 17.0 | 2,809 | 0.5 | 4,114 | 251 / 314 | 1.5 |

## A server is killed

This is `targets/killed.json`, at 11,000 operations a second, with 5,000 objects and 9 s measured. Region b's server, which is etcd's leader, is killed at 1 s and is back 6 s later. The majority that remains is 120 ms apart.

etcd's clients in b have no other member and wait for theirs, so compare the other clients.

| system | p50 | p99 | other clients: failed | their slowest success, ms | the killed server's clients: failed | generator late at p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| new | 124 / 125 / 125 | 248 / 251 / 252 | 0 | 716 | 0 | 1.2 |
| new | 125 / 125 / 125 | 250 / 255 / 254 | 0 | 733 | 0 | 1.3 |
| new | 125 / 125 / 125 | 250 / 254 / 253 | 0 | 741 | 0 | 1.3 |
| etcd | 518 / 4,358 / 291 | ∞ | 3,911 | 3,809 | 13,841 | 45 |
| etcd | 239 / ∞ / 465 | ∞ | 2,501 | 2,877 | 16,460 | 27 |
| etcd | 299 / 4,522 / 565 | ∞ | 3,868 | 3,855 | 14,514 | 90 |
