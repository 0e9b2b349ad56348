# Routing and places on one machine

Measured at `0e49511`, beside `4d7cf3e`, on a 32-core virtual machine that ran nothing else. It had fifteen servers of two cores, TLS and tokens,
30,000 operations a second, and one replacement with notice in each 18 s run. No server died. The four kinds of run took turns, three times over. No operation failed and no history had a violation.

```sh
F="--set servers=15 --set objects=30000 --set ops_per_s=24000 --set hot.0.objects=1 --set warmup_s=6 --duration 18s --secure --server-cores 2 --sample 20"
theseus bench driftline         $F --set clients=3500                          # with --binary for 4d7cf3e
theseus bench driftline-places  $F --set clients=3500 --set places.count=1750
theseus bench driftline-routing $F --set clients=9
```

Latencies are in ms from a / b / c, whose floors are 40 / 40 / 80. They include the generator's own lateness.

| clients | p50 from a | p99 | generator late, p99 | relayed | µs an operation | connections a second |
| --- | --- | --- | --- | --- | --- | --- |
| relayed, `4d7cf3e` | 43.6 | 66 / 64 / 106 | 3.1 | | 539 | |
| | 43.4 | 53 / 53 / 96 | 2.4 | | 523 | |
| | 43.4 | 81 / 82 / 120 | 21.2 | | 519 | |
| relayed | 44.2 | 74 / 74 / 117 | 3.9 | 80% | 509 | 26 |
| | 43.1 | 52 / 52 / 93 | 2.0 | 81% | 520 | 27 |
| | 43.1 | 52 / 52 / 93 | 2.0 | 80% | 527 | 27 |
| following places | 43.4 | 68 / 67 / 112 | 4.9 | 23% | 464 | 74 |
| | 42.9 | 81 / 79 / 121 | 19.5 | 29% | 496 | 129 |
| | 42.9 | 72 / 74 / 114 | 18.2 | 27% | 482 | 108 |
| routing | 42.6 | 52 / 51 / 92 | 1.5 | 0.3% | 451 | 5 |
| | 42.4 | 49 / 49 / 90 | 1.1 | 0.3% | 435 | 5 |
| | 42.6 | 50 / 49 / 91 | 1.3 | 0.3% | 447 | 5 |

The first run of each kind shared its host with other tenants, and waited longest for CPUs. The count of connections includes the benchmark's own calls for status.

- **Routing** had the lowest p99 in every round, and used 14% less CPU.
- **Places** used 7% less CPU, but their p99 was worse than that of relayed clients in two rounds of three. In those two the generator itself was 18 to 20 ms late at p99, as it was once with `4d7cf3e`.
  They also show 600 to 1,000 more moves than the first run. We suspect that the first wave, in which every client moves at once, outlasted the 6 s warm-up. Two lighter runs didn't reproduce it, so that is unconfirmed.
- **The least that places can relay here** is 22%, since the hot object is in no place and makes a fifth of the load. In `driftline-places.json` itself it is about 16%.
- **On loopback a hop costs under 1 ms.** The gain that matters is on a real network, and these runs can't show it.

A quarter of Driftline (93,000 operations a second from 10,000 clients) is more than this machine carries with TLS. It collapsed in three runs of three with `4d7cf3e`, and
with `d8e2985`. In most of them the generator also ran out of descriptors.

## The cost of a move

A server spent 1.33 to 1.37 ms of CPU on each of 2,000 new connections with TLS and an unseen token, in three runs on a busy machine. That includes its idle work meanwhile.
Forty thousand headsets that move once a minute make 11 connections a second at each of 60 servers, which is 1.5% of a core.

## Through a silent death

Nine servers under `bench host`, `load` and `merge` with TLS, at 4,200 operations a second, at `d8e2985` on a busy machine. One server was replaced, and the hot object's holder in one region was unplugged.
No operation failed. The slowest took 1.27 s with routing clients, and 0.70 s with headsets (one run each).
