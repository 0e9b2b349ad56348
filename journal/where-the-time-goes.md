# Where the time goes at full size

**The question, which one machine can't answer.** At Driftline's own size, with sixty servers on machines and disks of their own, where does a call's time go, and a replacement's? Which machines finish last, and why?
Thirty-two cores carry 15% of that load, on one shared disk.

**The answer.** The typical call waits in the machines' software network and for cores, and not for the protocol. The slowest 1% is set by whichever machine its host is starving at the time.
These machines are too uneven to rank two builds.

## Method

Sixty servers with TLS and `--server-cores 2`, each on a virtual machine of five cores, and 21 more such machines for 40,000 clients. There were two million objects. The servers emulated the round trips.
The machines' own network runs in user space on those same cores, and its least round trip is 2 ms. A newcomer started on its victim's machine. Every machine was warmed, and logged `/proc/stat` each second.
Each run had 15 s of warm-up and 90 s of `driftline.json`, with a replacement every 15 s from 20 s, and a death at 57 s. *Half* is `ops_per_s=138000`, with the hot objects unchanged.

*Old* is the servers of `423a2fdf`, under [the new generator](trusting-the-benchmark.md). *New* adds the fixes up to `e0d77dd2`, [the share of a commit](sharing-commits.md), [the names](table-of-names.md), [reuse](garbage.md) and [the servers' changes for deaths](feeling-a-death.md).
It opened the old build's disks, and lacks the later changes to clients and to upkeep. Three figures together are from a / b / c, in ms.

## Every run, in order

All six histories were atomic, among the hot objects and one in twenty of the rest. No write was lost, and no running server was voted out.

| build, load | p50 | p99 | failed calls | notices kept | µs a call | MB a server |
| --- | --- | --- | --- | --- | --- | --- |
| old, full | 117 / 119 / 136 | 926 / 320 / ∞ | 623,413 of 27 million | 4 of 5 | 229 | 282 |
| old, full | 108 / 117 / 136 | 399 / ∞ / 1,098 | 390,744 | 5 of 5 | 220 | 297 |
| old, half | 65 / 66 / 104 | 199 / 134 / 218 | 0 | 5 of 5 | 299 | 294 |
| new, half | 67 / 69 / 110 | 152 / 189 / 395 | 0 | 5 of 5 | 303 | 214 |
| new, full | 100 / 111 / 146 | 301 / 309 / ∞ | 611,397 | **2 of 5** | 217 | 254 |
| new, half; all of region a is replaced | 76 / 73 / 107 | 514 / 227 / 239 | 250, all before the move | 20 of 20 | 355 | 243 |

The load machine that failed the first run was replaced before the second. The new build's missed notices and its p99 from c are worse than the old one's. We can't tell whether that is the build or the machines.

## The table

For the new build. The columns are when half had finished, when 90% had, and the last.

| phase | the limit, and how it was counted | half | 90% | last | why the last were last |
| --- | --- | --- | --- | --- | --- |
| a call from a, at half load | 44 ms: the round trip to a majority, and two hops of 2 ms | 67 ms | | 152 at p99 | a starved server: hosts took 7% of the median machine, 19% at the 90th percentile and 52% of the worst |
| a call from a, at full load | the same | 100 ms | | 301 at p99 | the same, with 4%, 18% and 51%; and queues for cores, below |
| a call from c, at full load | 84 ms | 146 ms | | failed | one load machine lost 34% of its CPU and fell 40 s behind. **Every failed call was its own** |
| a drain of 1.5 GB, one at a time, at half load | 3.6 s at the scheduler's most, 400 MiB/s. The disks' and links' own limits were not measured | 15.1 s | | 22.7, of five | it aims at half of its notice, by design. The last was not traced |
| twenty drains at once, with 120 s of notice | the same | 39 s | 55 s | 56 s | **more work, and not slow machines.** The last four lost 2 to 12% to their hosts, like the rest. Newcomers took in 2.3 GB at the median to keep 1.5 |
| a death, until another server may be lost; until copies are complete | 0.8 s to notice it, and a few round trips; under a second, shared among 19 | 1.6 to 1.8 s; 10 and 25 s | | | two deaths, not traced |
| the preload of 31 GB by 21 machines, on the old build | not counted | 26 s | 29 s | 32 s | the last was the machine that then lost 43% of its CPU |

What the servers' machines were doing. The first four rows are the means of the 54 that lost least to their hosts, in cores of five. The rest are for the median server, and the one at the 90th percentile.

| | half load | full load |
| --- | --- | --- |
| computing, in user space | 0.65 | 0.87 |
| in the kernel and its interrupts: sending, and the software network | 1.59 | 1.79 |
| idle; waiting for a disk | 2.35; 0.07 | 2.03; 0.06 |
| taken by the host | 0.35 | 0.25 |
| cores that the server itself used; of those, in the kernel | 0.81 and 0.96; 0.33 and 0.40 | 1.03 and 1.28; 0.38 and 0.43 |
| its threads that were ready and had no core | 0.34 and 0.57 | 0.53 and 0.94 |
| the share of the time in which it had a sync under way | 30% and 44% | 32% and 44% |

The limit for a call's CPU is 33 µs, or about twice that with a relay: AES, checksums, sockets and a synced commit, each timed alone. A call took 217.

## What stands in the way

1. **The rig.** Of the 2.7 cores that a machine uses, the server has one. The rest is mostly the machines' network, and a server's threads wait for a core half as long as they run.
   From half to full load adds 33 to 42 ms to the median while the disks' share stays flat. Only a run of the skeleton beside it can say how much of that is ours, and none was made.
2. **Starved machines.** In every run some lost a quarter to a half of their CPU, and which ones changed from run to run. A starved load machine fails its own calls, so full load needs more or larger ones.
   A starved server is ours to go round. Each run evicted two to four, and at half load p99 was still two to four times the median.
3. **Copying twice.** The move copied 67 GB where 30 had to move, 31 of them between regions. About 20 GB went to regions b and c, which lost no server, so evictions and their returns are the likely cause of those.
   The newcomers' excess was not traced. Copying also stood at half of its rate from 10 to 22 s into the move.
4. **A call's CPU** is three times its limit, and 95% of calls are relayed. Less of it is slack against 2.
