# The log against Pebble

`BenchmarkShare` without the copy, built at `acdcd77` (log) and `417efe0` (pebble). Bytes written are as the kernel charges them to the process, which overstates small writes to large folios.

```text
columns: machine build commits/s cores disk/live open-ms read-p99-ms rss-MB write-p50-ms write-p99-ms written/byte
(a) 2 cores, 125 MiB/s, 3000 IOPS; four machines, each ran both (1 and 3 log first)
1 log 324 0.418 2.13 686 0.14 96 4.2 11.1 2.45
1 pebble 369 0.496 2.01 230 0.40 469 3.4 17.4 18.0
2 log 425 0.409 2.14 999 0.10 93 3.6 7.2 2.82
2 pebble 394 0.531 2.03 341 0.30 433 3.3 10.2 15.9
3 log 484 0.364 2.12 530 0.06 90 3.2 6.3 4.26
3 pebble 428 0.454 2.02 115 0.26 427 3.1 18.8 18.7
4 log 598 0.334 2.12 429 0.05 98 2.3 6.0 3.74
4 pebble 448 0.347 2.05 317 0.18 457 2.8 20.6 19.7
(b) 1 core, 4 GB, 800,000 objects; one run on each of four machines (machines differ by up to 2x; the host may cache the disk)
5 log 579 0.224 1.12 3624 0.47 319 1.1 9.1 1.38
6 pebble 672 0.122 1.11 290 0.14 702 0.7 4.2 8.17
7 log 516 0.289 1.12 4946 0.73 317 1.5 7.5 1.35
8 pebble 236 0.353 1.11 1075 4.0 742 5.2 33.2 4.63
```
