# Two loops, and the rest of a call's path

**The problem.** A two-core server kept p99 within 1.25 times the floor up to about 7,000 calls a second, and used twice the CPU of a program that does only the unavoidable work.
In a profile of `three-servers --secure` at 5,000 a second, 73% of the CPU was on the loop's thread. So the second core was mostly idle when the first ran out.

Unless they say otherwise, the figures here are from six cores of a shared Xeon, where the same build's CPU varied by a third from run to run.

## A second core

Region a's server had two cores to itself and nearly all the load: 15,000 calls a second with TLS, a fifth of them writes, and data in memory. Each cell lists all its runs, as p50 / p99 in ms. The floor is 40.
The builds of a series ran in turn. The first series had `GOGC=600`.

| series | design | | µs a call, all three servers |
| --- | --- | --- | --- |
| 1 | one loop | 48.6 / 95 | 108 |
| 1 | a helper writes the sockets once the loop is 45% busy | 47.1 / 67; 44.8 / 56 | 120; 117 |
| 1 | clients always have a loop of their own | 43.8 / 51; 44.3 / 57; 44.0 / 57 | 122; 122; 123 |
| 2 | one loop | 50.2 / 74; 49.7 / 68 | 121; 119 |
| 2 | a second loop under load, with three of Go's processors | 44.5 / 59; 45.1 / 60 | 143; 141 |
| 2 | **the same with four** | 43.8 / 52; 44.8 / 62 | 126; 141 |

At 30,000 a second, in one pair, one loop failed 12,232 calls. Two failed none, at 53 / 158 ms.

Helpers lose because the loop meets them again in every turn, so the slower sets the pace. Starting all the helpers earlier was no better than that one. [The patch](two-loops.patch) has these settings, and those below.

**The clients' loop is a guest of the node's.** The host takes its turns until it is 70% busy, and takes them back when both together are under that. So a quiet server has no extra wake-up, and a call waits for no extra turn.
At 5,000 a second the second poller costs 1% of the CPU. [The results](runs/three-servers.md) have the gain on a quiet machine.

**The price is 3 to 13% more CPU while the loops are apart, and that buys nothing where no core is free.** Here all the servers and the generator shared six cores, which were about 80% busy. Cells are region a's p99 in ms, in turn:

| | one loop | two |
| --- | --- | --- |
| Driftline's traffic on six servers, 17,000 calls a second, nine tenths in region a | 69, 68, 56 | 69, 58, 57 |
| three servers, 28,000 a second | 89, 68 | 107, 65 |

- **An overload must still be refused.** The node starts a bounded amount in each tick, and the rest queues where it can be refused. Two loops would let it tick faster than the clients' loop can read. So it doesn't tick twice within one of that loop's turns.
- **A loop that hurries looks busier than it is.** The first version parted at 4,700 calls a second at home, which cost 12% more CPU and 0.25 ms. A loop now parts only once it has stopped hurrying.
- *No gain:* making the node's loop rest between turns whenever the clients' does. CPU was the same, and the median 0.25 ms longer.

## Smaller changes

| change | its own gain |
| --- | --- |
| Between 500 and 6,000 events a second, the loop waits in a raw call and keeps its processor | Six servers: 452 and 431 µs a call against 496 and 464 at 750 calls a second each, and 3 to 5% less at 200. Go's monitor thread had been 10% of such a profile: each commit woke it, and it then polled every 20 µs |
| Three closures of each call are reused structs, and TLS is not asked for a record that can't be there | About five allocations a call fewer, of 17 |
| The writer waits for the commit gap on its own thread | 0.84 context switches a call against 0.92. No change in CPU |
| A commit of 128 KB doesn't wait for the gap | A put's median at 12,000 calls a second was 0.5 ms less, for 6% more commits. One pair |
| Values in tmpfs are read on the loop | Not timed again; 5% of the CPU when it was first tried |

## What gained nothing

For small effects, one server of three had the change, first in region a and then in c. That cancels most of the machine's noise.

- **A turn every 1 ms saves 2%** at 5,000 a second, and costs over 1 ms. We had expected 12%.
- **Preparing the log's files.** A synced write of 80 KB took 480 µs and 183 of CPU at the end of a file, and the same after `fallocate`. Over zeros that had been written it took 310 and 130, but the zeros cost 30 more, and double the disk's traffic while the log grows.
- **Huge pages for the program's code** saved 2% when it was copied into them, and under 1% with `MADV_COLLAPSE`.
- **Waking for each event at home,** or resting with no timer slack, left a read's median at 3.5 ms.

## Where the CPU goes

| share at 5,000 calls a second, on a disk | |
| --- | --- |
| 18% | the kernel, for sockets and the loop's waits |
| 16 to 20% | the kernel, for the log. A third or more of that is first touches of new page cache, while the log grows to twice its live data |
| 17% | the protocol |
| 7% | TLS |
| 7% | copies, a third of them in and around `crypto/tls` |
| 6 to 8% | Go's scheduler and collector |

No other package has 4%.

At 10,000 a second, the turns of over 2 ms were mostly these: first touches of the heap's huge pages, 7 to 10 ms each; `status`, about 3 ms, which the benchmark asks of one server four times a second; and the node's tick, which walks every shard.

## Where a call at home spends its time

Three servers at home took 3,000 calls a second each, with `driftline-homes`' delays. Medians in ms, from timers put into a build:

| | |
| --- | --- |
| the emulated round trip, drawn from 1 to 3 | 2.0 |
| two frames each leave after they are due, as the emulation waits for a turn | 0.25 |
| the rest of the server's time: waits for two turns, and frames that queue behind one that drew a longer delay | 0.6 |
| the client, the generator and their sockets | 0.6 |
| **a read** | **3.5** |
| a write, with data in memory | 4.0 |
| a write, on a disk whose commits take 0.65 | 5.6, when reads took 3.9 |

So the target of 3 ms leaves a server and its client under 0.75 ms between them, and is missed. A write waits for the commit under way and then its own, at the slower of two servers.
Nine servers that share one virtual disk have slower commits than these three had.

Without the hot object, 4.7% of the calls were relayed. The hot object has no home, and makes most of the rest of the 12.5% in [the results](../results/homes.md).

## First touches of the heap

A heap that grows towards the collector's goal takes a fresh huge page about once a second, and in a virtual machine each stopped the loop for 6 ms.
A goroutine now has the kernel supply the next 8 MB whenever the heap has grown. That costs about as much memory.

In five pairs at 7,500 calls a second, the server's other threads spent 36 to 80 ms of 5 s in such faults before, and none after. Region a's p99 was 60, 60, 50, 55 and 56 ms before, and 52, 52, 49, 55 and 59 after.
The machine's own noise is as large as that gain. The first two pairs went 16 MB ahead.

On a quiet machine the gain is about 0.4 ms. These are p99 in the worse of regions a and b, in turn. The host stole 2% during the first run.

| calls a second at each server | before | after |
| --- | --- | --- |
| 5,000 | 57.1, 48.6, 48.9, 48.9 | 48.9, 48.6, 48.1, 48.1 |
| 7,500 | 59.6, 49.7, 50.9, 49.2 | 49.7, 49.2, 50.2, 49.2 |
