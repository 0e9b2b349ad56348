# Three servers, and a fast rollout

Latencies are in ms. No run gave a wrong answer, and none failed a call except where its section says so.

## `three-servers.json`

With TLS and `--server-cores 2`, on a machine of its own, for 20 s. The builds took turns, and the newer generator loaded both.

| run by run | `417efe0` | `0b75055` | `417efe0`, later | `62bc39e` |
| --- | --- | --- | --- | --- |
| CPU for an operation, µs | 271, 258, 262 | 155, 163, 170 | 229, 216, 245 | 160, 161, 163 |
| allocations; kB | 48; 15.8 | 19.6; 2.9 | 46; 15.9 | 19.1; 2.9 |
| system calls; context switches | 9.2; 1.85 | 4.9; 0.93 | | |
| region a's p99 over the floor | 25, 15, 13 | 10, 11, 11 | 162, 228, 38 | 152, 70, 22 |
| its p99.9 | 51, 30, 28 | 18, 23, 24 | 234, 386, 116 | 316, 146, 57 |
| mean memory, MB | 1,500 | 442 to 472 | 1,500 | 408 to 450 |

In the later series the machine's host was busy, and the generator ran up to 77 ms late at p99. Its latencies say little.

## The loop's thread

`417efe0` and `0aaeb56`, but for that commit's last deletion, took turns on a 32-core machine of their own, with TLS and the newer generator. [The journal](../event-loop.md) explains the runs. Unlike those above, some overloaded a server and failed calls.

`three-servers.json` with 30,000 objects for 10 s, and the servers on six CPUs. Latencies are region a's, whose floor is 40. No call failed.

| run by run | `417efe0` | new | `417efe0`, twice the rate | new, twice the rate |
| --- | --- | --- | --- | --- |
| p50 | 42.0, 42.5, 41.7 | 44.0, 43.5, 43.3 | 47, 48, 43 | 53, 50, 49 |
| p99 | 63, 59, 50 | 54, 50, 49 | 168, 120, 101 | 95, 77, 63 |
| p99.9 | 83, 88, 57 | 63, 57, 57 | 204, 153, 133 | 130, 97, 78 |
| CPU for an operation, µs | 232, 240, 230 | 167, 156, 152 | 156, 151, 156 | 122, 119, 115 |
| allocations; kB | 46; 13.1 | 19.5; 3.0 | 42; 12.8 | 16.9; 2.8 |
| context switches | 1.86, 1.42, 1.80 | 0.84, 0.95, 0.97 | 0.46, 0.35, 0.53 | 0.37, 0.40, 0.42 |

One server with eight cores, 98% of 1,000 clients, 10,000 objects and 95% reads, for 6 s:

| run by run | `417efe0`, 56,100 a second | new | `417efe0`, 63,100 a second | new |
| --- | --- | --- | --- | --- |
| failed | 10, 487, 0 | 0, 0, 0 | 0, 72,473, 0 | 11,943, 57,943, 34,515 |
| p50 | 672, 852, 175 | 72, 299, 301 | 344, 1,081, 393 | 635, 1,016, 881 |
| p99 | 1,073, 1,352, 281 | 177, 643, 360 | 586, failed, 553 | failed |
| CPU for an operation, µs | 114, 102, 120 | 82, 86, 86 | 93, 110, 95 | 81, 93, 87 |

The host was busy during `417efe0`'s second round.

## `rollout.json`

Without TLS. Each build used its own generator. On a 32-core machine of its own, in this order:

| build | seconds | p50, p99, p99.9 | notices kept | slowest drain, s | generator late at p99 |
| --- | --- | --- | --- | --- | --- |
| `4d7cf3e` | 75 | 45, 88, 98 | 50 of 50 | 3.0 | 1.1 |
| `62bc39e` | **600** | 49, **96**, 138 | **400 of 400** | 4.9 | 1.2 |
| `4d7cf3e` | 75 | 45, 88, 93 | 50 of 50 | 3.0 | 1.0 |
| `62bc39e` | 75 | 49, 97, 137 | 50 of 50 | 4.9 | 1.4 |
| `4d7cf3e`, busy host | 75 | 60, 497, 907 | 50 of 50 | 4.7 | 14.4 |
| `62bc39e`, busy host | 75 | 53, 122, 160 | 50 of 50 | 5.4 | 3.3 |

Through the ten minutes a server's mean resident memory stayed between 73 and 80 MB.

Before that, three eight-core virtual machines each ran `4d7cf3e` for 90 s, and later `e325510` for 600 s. Their hosts kept back much of their CPU.

| machine | `4d7cf3e`: p99; notices | `e325510`: p99; notices | its generator, late at p99 |
| --- | --- | --- | --- |
| 1 | 207; 60 of 60 | 451; **383 of 400** | 27 |
| 2 | 124; 60 of 60 | 262; **399 of 400** | 14 |
| 3 | 108; 60 of 60 | 118; 400 of 400 | 3 |

So a drain is slower than at `4d7cf3e`, and on a starved machine it can miss a notice of 10 s. No data was lost when it did.
