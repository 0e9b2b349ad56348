# Measuring

All figures are from a shared 32-core virtual machine that was busy with other
work (load average 15 to 75), against the first, two-phase server.

## One design for one machine and for many

The full workload needs about 90 machines, and nothing may command them once
started. Three ways for them to agree on who is replaced, and where:

- **A coordinator.** Ruled out.
- **Each asks the cluster and updates a shared model.** A `hot-replica` victim is
  known only to the cluster, and two machines that ask 50 ms apart during a handover
  hear different things. One disagreement about which machine is now spare would
  last for the rest of the run. Worse, a machine that falls back on its second
  choice because the first has just been killed kills a second copy. Not built.
- **A plan from the seed, which the cluster's answers never feed into.** Chosen. For
  `hot-replica` the plan names only a region; whoever finds the replica on its own
  machine acts alone, and the newcomer takes the same seat. A disagreement costs at
  most one skipped event, which the report shows. The price is that such a newcomer
  shares a machine with its victim while that drains.

A run on one machine is the same code with one slot that owns every seat.

Preloading is slow, so servers outlive `bench host`. A list of runs on its command
line would have been simpler, but can't be changed after seeing the first result.
Only a parent learns an exit status, and drains are judged by theirs, so each
detached server has a small shell for a parent that writes it down.

## The generator

Open-loop, with one Poisson process for each part, split among the streams by rate.
A Zipf draw takes 0.2 µs (rejection-inversion, since the standard library's needs an
exponent above 1). Checking a 15.5 KB value takes 0.8 µs. Making one took 20 µs
with its allocation; the noise is generated, not cut from a pool, so that no
compressor can gain from seeing many values.

At 12,500 operations a second over 1,700 connections, which is one load machine's
share at full size, it used 1.1 to 1.8 cores, a third of that in system calls. In a
profile, 8% went to helping the garbage collector, mostly scanning stacks, and the
goroutine that keeps the schedule could be made to help too. It now allocates only
to add a worker, and a ballast spaces collections about 5 s apart. Lateness at p99
was 27.5 and 13.9 ms before, and 32.7 and 2.5 ms after, in alternating runs: too
noisy to claim a gain. That is why every report gives the lateness.

## What a report could get wrong

- A cluster that hasn't noticed a death says that it is settled. Repair is timed only
  from observations in which the victim is no longer up.
- A merge that lacks one machine's file looks like a lighter run. It fails instead.
- With no reads in a run, only the read-back can catch a lost write.
  `TestTheVerdictCanFail` plants five flaws under such a run, and each fails it.

## The demo on two cores

The first try failed. It had 600 operations a second and the default 2,048 shards,
on two cores that other work was also using. Drains took 19 s and then missed their
30 s notice, the schedule went on killing servers in other regions, and 29 objects
lost their majority. They answered `unavailable`; nothing wrong was returned.

I had sized it by its data, 31 MB, but a drain costs by the shard:

| at 600 operations a second | drain | p99 |
| --- | --- | --- |
| 2,048 shards | 8.1 s | 251 ms |
| 128 shards | 2.8 s | 192 ms |
| 128 shards, GOMAXPROCS=1 | 2.5 s | 184 ms |

One short run each. The demo now uses the last row at 300 operations a second: 76 s
from start to verdict, drains under 3 s, p99 172 ms. This made the demo smaller,
not the server better. Even at one operation a second, each server used 0.1 to 0.2
of a core here, mostly on waking threads.

Tried again once drains were cheaper (c5cf9c6), on two pinned cores. All five runs passed, in 76 to 86 s:

| | slowest drain, of 30 s | p99 |
| --- | --- | --- |
| 2,048 shards, quiet machine (two runs) | 5.6 s | 456, 478 ms |
| 128 shards, quiet machine | 3.1 s | 143 ms |
| 2,048 shards, contended for part of the run | 19.7 s | 2,069 ms |
| 128 shards, contended throughout (an earlier commit) | 7.0 s | 711 ms |

It stayed at 128 for a while, since a laptop is often contended. But that was the same verdict on an easier task, so the demo is back at its first size: 2,048 shards
and 600 operations a second. Three runs at `6fe5893`, on two pinned cores of a shared machine, all passed, with drains of 2.5 to 3.5 s and a p99 of 128 to 132 ms.
It was not run again on contended cores.

## Costs, slow servers and HdrHistogram

- **System calls and context switches** come from the kernel, not from the server, so that any build can be measured. In one run the report gave 9.13 and 1.58 for an operation, and `perf stat` 9.11 and 1.58.
- **Half a CPU** is SIGSTOP for 5 ms in every 10, and **a slow disk** is a sleep after each sync. Control groups would be truer, but need root. Nor would they confine a slow disk to one server where all share a file system's journal.
- **HdrHistogram** replaced our own. Its counts are dense, so a histogram takes 15 KB, and an hour's run up to 650 MB of them. That is why a server's clients get one only while a fault lasts.
- **`connect-storm.json` is too much for one machine.** In two runs of two the generator fell tens of seconds behind, and the clients that were already connected failed. Those runs don't say whose fault it was.
