# What a market costs

**Problem.** [A tenth of `market.json`](transactions-everywhere.md#marketjson) cost the servers 4.1 ms of CPU and 325 kB of allocation for each operation, and the furthest visitor's trades took up to 2.7 s at p99.
We guessed that the sequencer was wasteful. It was, a little. **Most of that allocation is the replacements and the idle cluster**, divided by very few operations.

## Where it goes

All runs are at `0073fbb3`, with five rooms at home and one spread, nine servers, and the data in memory. Servers and generator shared six cores of a busy machine. Each row is one run, with a CPU profile taken during it.

| run | operations a second | cores, all servers | allocated a second | an operation |
| --- | --- | --- | --- | --- |
| nearly idle, with no ball, 20 s | 6 | 0.65 | 19 MB | |
| calm, 20 s | 370 | 1.5 | 48 MB | 4.1 ms, 130 kB |
| a drain and a silent death, 30 s | 369 | 2.0 | 138 MB | 5.4 ms, 373 kB |

So an operation itself adds about 2.4 ms and 80 kB, with its delivery to a room of twenty. The idle row includes the benchmark's own questions about status and metrics.

In the last run, allocation is spread thinly:

| share of 1,790 MB | |
| --- | --- |
| 13% | `update`: proposing, and receiving its messages |
| 10% | `frozenViews.thaw`, a copy of every view for each plan, survey and list of voters |
| 10% | building and decoding gossip |
| 8% | `placement.Plan`, and `vacancyOf` under `Crowds` |
| 7% | HTTP, mostly the benchmark's reading of metrics |
| 4% | sending events and pages of logs to clients |
| 3% | `clock.NewVoters` |

**Allocation is not what costs the CPU.** System calls take 32%, Go's scheduler 8%, allocating 6% and background collection 1%. `update` takes about 7%, with all that it calls. There are 80 to 100 context switches for each operation:
at 40 operations a second for each server, there is little to batch. We expect the cost to fall with the rate, but didn't measure that.

To profile allocation, subtract two snapshots from `/debug/pprof/heap?gc=1`. Our first try used `allocs?seconds=10`, which is as of the last collection. Those are rare, so it blamed the cluster's start.

## What changed

Neither change alters a byte on the wire or the disk. `BenchmarkEncodeTail` and `BenchmarkDecodeTail` time each by itself: three runs of each build, in turn.

| | before | after |
| --- | --- | --- |
| A place's proposal is encoded into one buffer. Its outcomes had their own, which they outgrew, and which was then summed and copied | 8,576 B; 3.9, 4.3, 3.8 µs | 3,456 B; 3.6, 2.7, 2.8 µs |
| A decoded commit is sized from its count | 1,616 B; 1.3, 1.3, 1.3 µs | 784 B; 1.6, 0.9, 1.0 µs |
| Both, in calm runs with no profiler, beside the simulator's tests: an operation | 119, 119 kB; 4.4, 4.0 ms | 111, 115 kB; 4.1, 3.9 ms |

That is about 5% of the allocation. The change in CPU is within the noise.

## The memory that didn't come back

Each short run of the whole market warned that a server had grown by about 110 MB. **We found no leak. The workload's chats have no retention, and each entry is a name.**

One calm run at `64cf5cc6` had seven rooms on nine servers for ten minutes, with 220 appends a second, on three cores of a very busy machine. Each minute, every server's heap was profiled after a collection.

| minute | 1 | 3 | 5 | 7 | 9 |
| --- | --- | --- | --- | --- | --- |
| live heap of all nine, MB | 148 | 221 | 256 | 273 | 315 |

- From minute 5 to 9 it grew by 59 MB, nearly all in `core/names` and the slices that it grows. That time added about 158,000 copies of entries, so each took about 370 bytes, with the slack of tables that double. `--names-mb` allows 256 and three times the name's length.
- The sequencers' outcomes, histories and the pools of buffers grew in the first five minutes, and not afterwards.
- The whole market appends 2,000 entries a second, which by that figure is 9 MB a server in 36 s. So most of its 110 MB must be those bounded tables filling, and the [collector's room](two-loops.md#what-stalls-them), which is at least 64 MB. That is by arithmetic: the whole market wasn't profiled, and this run had no replacement.

## Which trades are slow

Every trade was logged in six runs of [the whole market](../results/market.md#which-trades-are-slow), at `9111689d`. We had guessed that the replacement was to blame. **It costs nothing. The silent death is the whole miss.**

- Of 34,200 trades at home, 680 to 960 took over 50 ms, and 570 to 700 of those were due in the second of the death. The drain's 18 s had a p99 of 26 to 34 ms.
- Nine in ten of the slow ones took one try. After the death their snapshots took 51 to 62 ms at the median, and their commits 48 to 50: each is one round trip to region b.
  That fits the design. With three copies a home has two, and three servers share the region, so for two shards in three the quorum needs the far copy until a stand-in is seated. We didn't confirm that from the servers' side.
  Five copies should avoid it. They weren't tried.
- The furthest visitor loses a third of its tries to the home's trades, at 255 ms a try. One that needs five tries takes 3.6 to 3.9 s, and most of that is `Transact`'s pauses, which can't help against rivals that are so much quicker.
  With no pauses, five tries took 1.6 to 2.1 s, and p99 was 1.0 s, 2.1 s and over 5 s, against 3.8 s, 3.8 s and over 5 s. The slowest still wait out the death.
  That change was left out: the pauses are for crowds of equal rivals, and it had no trial in one.

## What is left

- **All of its rooms** have since [been run for 36 s](../results/market.md), at 2.4 ms an operation. The full 90 s have not.
- **The visitor's trades**, by reading and arithmetic only. A try is a snapshot and a commit, 252 ms from the furthest region, and about one in four loses. From the second loss, `Transact` pauses for up to 252 ms, and doubles that each time.
  Four losses then take about 2.1 s, of which 0.9 s are pauses. A run has under 200 such trades, so its p99 is one of the slowest two. A failed commit that returned all its names would save each retry's snapshot, but changes the protocol. Shorter pauses need a trial in a crowd.
- **Each proposal repeats the outcomes that are in no page**: 64 on average, about 2 kB. That is our guess for why an operation sends 8 kB across regions. Smaller pages would cost more writes, and shorten a hot place's window.
- **`thaw`.** Callers that only read could walk the chunks.
- **`Update.Steps`** decodes a transaction up to three times, for its cost, for the far copy and in the sequencer: 1% of the allocation.
