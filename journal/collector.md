# What a slow request waits for on two cores

**The problem.** Calm Driftline's p99 was 40 ms over the floor with half a core to spare, and [the profile was flat](cpu.md).
A profile shows where time goes and not who waits, so we took execution traces and added up, moment by moment, how many goroutines
could have run and what held the two processors. Two things stood out.

1. **A processor sat in `fdatasync`.** Go keeps it for the length of a system call until its monitor thread notices, and a busy server is syncing
   60% of the time. About 0.4 of two processors was in a system call while others waited, of which 0.12 was real work.
2. **Every long wait was in a garbage collection.** One came every 2 s (0.7 s while copying) and lasted 90 to 160 ms, and goroutines waited up to 200 ms in it.
   That is 5 to 15% of the time, so it *is* the p99.

## Tried

One of six servers on separate machines, at 8,600 operations a second. A 2 s trace each, so rough:

| | processors held in calls | goroutines waiting, mean | their wait at p99 | CPU an operation, two runs |
| --- | --- | --- | --- | --- |
| `0539f85` | 0.49 | 33 | 35 ms | 126, 124 µs |
| starting each collection early ourselves | 0.48 | 23 | 18 | 122, 121 |
| and huge pages | 0.48 | 18 | 26 | 116, 120 |
| and **giving the processor up before a sync** | **0.07** | **7** | **4.8** | 119, 122 |

Clients' latencies in those runs say nothing: they were ruled by [a connection that was full](spare-connections.md).

- **Giving up the processor** takes two of the runtime's private functions, which it has promised to keep. It costs a thread's wake-up for each sync, about 2% of the CPU. Kept.
- **Huge pages** save 3 to 4%. Go has no setting for them, so we advise the kernel about a block that is then collected. Kept.
- **Starting early was a wrong guess.** The idea was that with a long runway nobody is made to help the collector. But each goroutine's first allocation in a cycle
  owes at least 64 KB of marking, whatever the runway, and 700 connections owe more than the whole heap has. It also collected more often. Never committed.
- So the marking had to shrink. Each resting object was a struct and a name, in two maps. They are now rows in tables with no pointers (`internal/core/names`),
  and only objects that are in use or cached are structs. A collection takes 55 to 70 ms, and no longer grows with the number of objects.
- The heap may grow by 75% rather than 40% between collections, under the same limit. That is about 250 MB more, and half as many.

All together, on one busy machine at 5,000 operations a second a server, one run each: p99 of 124 / 122 / 148 ms with huge pages alone, and 88 / 88 / 127 with the rest.

## Not tried

Reusing the buffers of relayed values, which are 40% of the garbage. A value's life would have to be tracked through the core and every frontend,
and a mistake would be a wrong value. It was done later, for relayed reads alone: see [tail](tail.md).

## The longer tail is the collector's

**The problem.** On a quiet machine, a calm tenth of Driftline had a p99 of 59 / 59 / 100 ms at `4d7cf3e`, and 69 to 79 / 72 to 82 / 108 to 116 at `df64802`, with less CPU.
[Earlier attempts](busy-servers.md#what-is-left-of-the-tail) had run on a shared machine, whose noise hid everything.

**Wrong guesses, again.** The gap between commits costs writes 2 to 3 ms at the median and nothing at p99. Turning off the cycles, or the growing writes of a flush, gained nothing either ([every run](runs/side-by-side-df64802.md#what-the-tail-of-a-calm-tenth-comes-from)).

**What it is.** With the collector off, the same build had 57 / 57 / 95 in one run, which meets the target. The old build gained nothing from that.
A collection comes every 4 to 5 s in both. It now scans a third more memory, and its marking takes about 53 ms instead of 36. Each operation needs two or three servers, so several in a hundred meet a collection, and its length sets p99.

**Not fixed.** The heap profiles were too coarse to say where the extra 4 MB of pointers are. The vote log is the largest new item, but it has none. Collecting less often needs memory that a full-size server doesn't have, at 1.8 of 2 GB.
Two things would help:

- Keep cached objects in rows with no pointers, as resting ones are. That shortens each collection.
- Reuse the buffers of values that peers send to be stored. Frames from peers are still over two fifths of all garbage, so that would make collections rarer.
