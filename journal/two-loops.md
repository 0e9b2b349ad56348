# Two loops, and what stalls them

**The problem.** At 10,000 calls a second a two-core server's one loop is nearly full, while its other core has time to spare. The median is then 9 to 14 ms over the floor, and p99 30 to 50.

## Method

`theseus bench three-servers --secure --server-cores 2 --set objects=20000 --set warmup_s=7 --sample 20`, with data in tmpfs, on a 32-core virtual EPYC. Each server had two cores to itself, and the generator four.
Three such clusters ran side by side, and the builds changed places between runs. Cells list all three runs, in ms, from the worse of regions a and b. The floor is 40. The host stole up to 3% in the first run, when even the skeleton had a p99 of 126.

## The clients' loop

**It is a guest of the node's loop.** The host takes its turns until it is 70% busy, and takes them back when both together are under that. So a quiet server has no extra wake-up, and a call waits for no extra turn.
The design and its first figures are from `f371c098`, where helpers that write the sockets did worse, because the loop meets them again in every turn.

| 10,000 calls a second, 8 s | p50 | p99 | µs a call |
| --- | --- | --- | --- |
| `d2bf2791` | 54, 52, 49 | 89, 80, 77 | 118, 113, 110 |
| the guest never leaves | 58, 53, 54 | 117, 91, 106 | 113, 110, 109 |
| **two loops** | 46, 45, 45 | 84, 63, 63 | 132, 128, 123 |
| and a busy loop asks for a time slice of 500 µs | 47, 45, 46 | 80, 96, 72 | 136, 130, 132 |
| that, and nice −10, which needs root | 46, 45, 45 | 91, 61, 79 | 137, 132, 129 |
| that slice, and nice 5 for the cleaner and checkpoints | 46, 45, 45 | 115, 61, 91 | 137, 132, 130 |
| that slice, and the heap's next pages are not touched ahead | 46, 46, 45 | 67, 75, 62 | 134, 132, 127 |
| the skeleton | 44, 43, 43 | 126, 47, 47 | 56, 54, 53 |

**The second loop costs 12% more CPU while it is apart.** At 5,000 a second p99 was 50, 50, 49 with it, and 54, 54, 49 at `d2bf2791`.

- **An overload must still be refused.** The node starts a bounded amount in each tick, and the rest queues where it can be refused. So it doesn't tick twice within one turn of the clients' loop.
- **No priority showed a gain,** although an earlier prototype, which also pinned its threads, had.
- A goroutine has the kernel supply the heap's next 8 MB, since the first touch of a huge page can take 6 ms. These runs are too noisy to show that. At `f371c098` it gained about 0.4 ms of p99.

## What stalls them

We logged each turn of over 4 ms, and read `perf`'s samples of the server's two cores within it. In 15 s, such turns took 217 ms, and 78 with the collector off.

- **A collection came every 4 s, and held the loops for 20 to 50 ms.** Its workers take both of Go's spare processors, so four threads share two cores. That is over 1% of the time, so it sets p99.
- Most other stalls were one tick of the kernel, 4 ms, behind a checkpoint, the cleaner or a scrape of the metrics, often while the other core was idle.

The garbage has no large source: votes' logs, the cleaner's lists, `status`, echoes and closures are 6 to 15% each.
So **the heap's room now follows the rate of calls,** for a collection every 30 s, from 64 MB to 256 MB. A quiet server, or one with over 640 MB live, takes no more memory than before. A busy one takes up to 192 MB more.
*Wrong first version:* the room followed the rate of garbage. Callers with no token can make garbage, and `TestTenThousandCallersWithNoToken` found that they then cost over 200 MB.

**Its gain is within the noise so far.** On a busy Xeon, one two-core server took 10,000 calls a second, a third of them writes, for 20 s. In turn, p99 was 63, 55, 60, 57, 74 and 55 ms with it, and 67, 57, 55, 71, 57 and 56 without. The generator was 7 ms late in the run of 74. Its memory was 406 to 432 MB, against 230.
Beside the last three pairs, the short slice with nice 5 for the cleaner had 55, 60 and 55, and no gap after quick commits had 57, 61 and 63. Neither is kept.
With the collector off, one run had 55, so other stalls set p99 too. **The aim of 50 ms at 10,000 calls a second is missed.**

**A second trial leans the same way, and proves no more.** `8bdb320e` ran in turn with itself with the room fixed at 64 MB. The method is that above, with one cluster, 31,000 calls a second in all, and 20 s after a warm-up of 6. No call failed.

| | fixed room | room that follows calls |
| --- | --- | --- |
| p99, the worse of a and b | 115, 98, 73, 83, 60 | 128, 81, 69, 70, 56 |
| p99 from c | 131, 131, 111, 113, 96 | 131, 107, 102, 106, 94 |
| the cores' wait for their host, in all, s | 52, 56, 9, 23, 16 | 63, 24, 12, 59, 0 |
| µs a call | 130, 135, 129, 128, 116 | 130, 129, 128, 126, 114 |
| most memory, MB | 319, 349, 322, 326, 325 | 490, 505, 503, 480, 516 |

It was lower in four pairs of five, and by 4 ms in the two quietest. The host's noise is far larger than that. Runs of 20 s also favour a heap that is collected every 30.

**Two more series settle it, and the room stays.** Both had 31,000 calls a second. The first measured 14 s after a warm-up of 6, on a host that stole up to 8%. The second measured 22 s after 18, with [fewer wake-ups](wake-ups.md), and up to 2% stolen.

| p99, the worse of a and b | fixed room | room that follows calls |
| --- | --- | --- |
| first | 117, 87, 88, 75, 91, 87 | 87, 104, 72, 61, 70, 71 |
| second | 101, 84, 101, 89, 103, 68 | 123, 80, 86, 67, 78, 58 |

It was lower in ten pairs of twelve, by about 15 ms at the median, for 150 to 200 MB. What it gains at lower rates was not measured.

## An overload on one core

Beside CI's other jobs, the short test of overload failed once in two runs: its three servers share one core, and still refused calls 5 s after the burst. It failed once more in six copies that ran beside compilers.
We suspected the second loop, since those servers are confined after they have started, and so still part. We built a check of the process's affinity. Then we ran 15 copies of each build side by side, on an otherwise idle machine, with the cores dealt in turn.

| build | capacity, a second | goodput: median, least | calls that failed in the 5 s after: median, most | failed runs |
| --- | --- | --- | --- | --- |
| `d2bf2791` | 1,175 | 1,812; 1,141 | 5; 51 | 0 |
| `3541c66e`, less two changes to health | 1,538 | 2,149; 1,237 | 11; 120 | 0 |
| `3541c66e` with the check | 1,474 | 1,895; 1,288 | 12; 148 | 0 |

**The check gained nothing, and is not kept.** Earlier rounds had seemed to show a gain, but their builds ran at different times and on different cores.
Every build recovers slowly on a crowded machine, probably because the disk and the core are slower in the burst than when capacity was measured. That is not proven. The later build measures a higher capacity, so it is offered more, and it recovers a little more slowly.

The cause and its cure were [found later](overload.md#large-writes-that-cost-too-much-to-refuse).
