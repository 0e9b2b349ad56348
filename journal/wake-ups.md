# Fewer wake-ups

**The problem.** A relayed call cost 243 µs at 3,000 calls a second a server, and 1.3 context switches. In earlier series, a call of `three-servers` cost one loop about 157 µs at 5,000 a second and 113 at 10,000.
By those two, one more call costs roughly 69 µs, and **0.44 of a core goes on what is paid for each turn or commit,** where the skeleton pays 0.1. Driftline's servers take 4,600 a second, so that part is over half of their cost.

## The limit, and the profile

A relayed read is five writes and five reads of sockets, three passes of AES over 15.5 KB and one cached read: about 73 µs, with each of those timed alone. With its share of writes, a call needs about 80.
This is Go's profile of three of sixty overloaded servers, on machines of their own, at `64cf5cc6`. A call took 265 µs.

| | % | |
| --- | --- | --- |
| the protocol core and the engine, without what they send | about 22 | no function has 1% |
| sockets, in the kernel | 16 | two thirds are writes |
| the store's writer | 12 | 6 in `pwrite`, 3 in `fdatasync` |
| copies | 9 | [4.7 were TLS's](tls-records.md), and 2.5 are into a connection's queue |
| AES; checksums and digests | 8; 3 | |
| Go's scheduler | 5 | 12 on one crowded machine with its data in tmpfs |
| allocation and the collector | 3 | no source has an eighth of the garbage |

`perf record -e context-switches -g` showed more than the samples of CPU did, and a busy machine hardly spoils it. There were three causes.

| cause | cure |
| --- | --- |
| To wake the store's writer by a channel takes several switches. One thread spins, sleeps before it may steal the goroutine, and wakes another to spin in its place. Its timer wakes Go's poller too | While the loop is busy, **the writer sleeps out the gap between commits on its own thread,** and finds the next changes waiting |
| A loop that waits in raw calls seems to Go never to stop, so it is preempted every 10 to 20 ms. As it was locked to its thread, each time took two hand-overs between threads, through the queue that handshakes wait in | **It yields to its own processor's queue** every 4 ms, which wakes nobody. It is no longer locked |
| Once two loops had parted, neither had the 6,000 events a second that count as busy. At 4,000 calls a second only 6% of the switches were rests, and a quarter were Go's poller | Loops that run apart are both busy. [That was taken out again](#what-was-not-kept) |

## What each gained

On a quiet 32-core EPYC, with TLS and data in tmpfs; six runs each, in turn, of 5 or 7 s. Each row adds to the one before.
*Relayed* is `quarter --calm` with 12 servers, 36,000 calls a second, 20,000 objects, 384 shards and no hot ones, on 16 cores with its generator. Three calls in four are relayed. The others follow [this method](two-loops.md#method).

| µs a call | relayed | `three-servers` at 5,000 | at 10,000 |
| --- | --- | --- | --- |
| with TLS's records taken over | 233, 230, 231, 235, 234, 234 | 133, 138, 138, 136, 147, 134 | 115, 113, 114, 114, 112, 115 |
| the writer sleeps | 218, 213, 219, 221, 218, 219 | 117, 118, 122, 123, 132, 118 | 110, 107, 110, 109, 109, 114 |
| the loop yields | 208, 214, 212, 218, 211, 213 | | |
| parted loops are busy | 208, 215, 212, 216, 211, 209 | 115, 119, 121, 119, 132, 113 | 107, 100, 106, 103, 101, 106 |

| p99 in ms, from the worse of a and b | relayed | at 5,000 | at 10,000 |
| --- | --- | --- | --- |
| before | 63, 67, 52, 61, 52, 52 | 50, 47, 48, 47, 52, 51 | 58, 68, 59, 59, 57, 66 |
| with all three | 51, 52, 53, 53, 52, 61 | 50, 47, 48, 50, 54, 48 | 62, 53, 59, 65, 54, 56 |

Switches fell from 1.32 a call to 0.83, from 1.19 to 0.55, and from 0.62 to 0.43. p99 moved by no more than the noise. The loops seldom part in the relayed runs, so the last change shows only at 10,000.
**A disk whose syncs take a millisecond gains less from the writer's sleep,** since it already kept that gap, by a timer. On a quicker one a busy server's writes now wait up to 3 ms for their commit. Shards with a near majority never do.

## Against the targets

Six more runs of `three-servers`, side by side with the skeleton and `64cf5cc6`. The later build has TLS's records, these three changes, and other work of the same days, such as a cheaper tick.

| | `64cf5cc6` | later | skeleton |
| --- | --- | --- | --- |
| µs a call at 5,000 a second, 7 s | 170, 160, 165, 151, 145, 169 | 143, 136, 140, 126, 128, 139 | 71, 63, 66, 62, 60, 66 |
| p99 there | 50, 59, 50, 51, 49, 48 | 49, 49, 48, 49, 49, 48 | |
| µs a call at 10,000, 22 s after a warm-up of 18 | 135, 132, 134, 125, 131, 120 | 123, 118, 122, 114, 118, 109 | |
| p99 there | 165, 86, 81, 72, 74, 61 | 123, 80, 86, 67, 78, 58 | |

**Both targets are missed.** A call costs 2.1 times the skeleton's, from 2.5, where the aim is 1.6. At 10,000 a second p99 has not moved, and the aim is 50. The generator itself was 3 to 8 ms late at p99 in those runs.
Longer runs are worse than short ones. In one trace, checkpoints, the cleaner and first touches of the heap took most of a core in nearly 2% of all spans of 10 ms, while the two loops shared the other. Cutting that work into slices is untried.

## What was not kept

**Parted loops that always count as busy** saved about 5% at 10,000 calls a second, and nothing elsewhere. The figures above include it. But on a crowded machine they never came back to rest.
A loop's load is its time in turns, by the clock. Two idle loops that took 2,000 empty turns a second were often descheduled within one, and measured 0.5 to 0.9 each, which kept them apart and so busy.
`TestAGuestRunsBesideABusyHostAndReturnsToAnIdleOne` found that under the race detector.

These are the three quiet runs of six, on the relayed shape. With TLS's records a call took 227, 225 and 230 µs, and at `64cf5cc6` 244, 242 and 243.

| | µs a call | |
| --- | --- | --- |
| A busy loop holds its commit back for 3 ms, and then wakes the writer | 217, 218, 217 | The writer's own sleep saves more: 6.5% against 4.4% |
| A link to another region is written at most every 2 ms | 227, 225, 225 | *Wrong guess:* that the number of writes matters most. It added about 1 ms to the median. A network whose packets are dearer might repay that |
| A turn every 1 ms | 214, 219, 216 | It added 2 ms to the median |
| Busy from 2,000 events a second | 228, 227, 229 | |
| The clients' loop never parts | 217, 224, 227 | |
| The program's text on huge pages | 3% more, twice, with half of six servers running each | Servers on one machine then no longer share it in the caches |

A relay's cache of values was not built. Each of sixty relays sees a tenth as many reads of an object as the object has writes, so under a tenth of its reads could use it.
In one run on loopback, 44% of the packets were bare acknowledgements. TCP waits only 40 ms for an answer to carry one, so a client's call has two of its own.
