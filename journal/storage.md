# Storage

*[One log](log.md) has since replaced Pebble and the packs.*

**The problem.** One server's share of Driftline is 100,000 objects, 1.5 GB, 2,300 synced writes and 4,300
reads a second on two cores, while whole shards come and go. A disk that is full, stuck or damaged must never
cause a wrong answer. An earlier comparison chose Pebble with values kept apart from keys: 0.46 cores, against 1.3
for its defaults, and a fifth of bbolt's write operations.

## Decisions

- **Two keys for an object.** A start lists 100,000 tags in 30 to 70 ms without reading a value, and a read is one look-up.
- **A digest in every commit.** Pebble checks what is there, not what is missing. With the digest's check
  switched off, 18 cases of `TestDamagedFiles` (16 of the manifest, 2 of the older log) opened without complaint and
  with the wrong contents for their Progress. Open checks read-only first, since Pebble deletes files that it doesn't know.
- **Pebble never sees a failed write,** because it answers one with a panic or an exit. A wrapper records the failure, claims
  success and drops all later writes, as a power cut would. The writer checks before each acknowledgement.
- **Stalls are counted in ticks,** so a process that was frozen in mid-sync doesn't blame its disk.
- **Space is taken back by us.** Left idle, Pebble keeps dead values, and up to five old logs of a memtable each. We first
  forgot the logs: after dropping seven shards of eight, 21 of the 31 MB that remained were logs.

## Figures

`BenchmarkShare` on two cores of a shared virtual machine, **one run a row, most with other runs on the same disk**.
Cores include the load generator. Treat differences under 0.1 core, or under a factor of two in p99, as noise.

| 30 to 40 s runs | cores | write p50 / p99, ms | disk per live byte |
| --- | --- | --- | --- |
| the earlier settings, with 64 MB memtables and a 256 MB cache | 0.79 | 1.0 / 23 | 1.6 |
| **+ bloom filters, values written 256 KB at a time** (three runs) | 0.71 to 0.83 | 1.0 / 10 to 12 | 1.4 to 1.6 |
| + 128 MB memtables, 512 MB cache (340 MB more memory; alone on the disk) | 0.69 | 0.8 / 7.7 | 1.8 |
| + at most one commit in 2 ms, and a single level | 0.69 | 2.8 / 14 | 1.6 |
| the same with 16 MB memtables, and pauses between background writes | 0.88 | 3.0 / 26 | 1.5 |
| beside a 75 MB/s copy: the earlier settings (Zipf 0.8 rather than 0.9) | 1.41 | 4.0 / 57, and write stalls while loading or running | 2.0 |
| **beside that copy: bloom filters and large writes** | 1.17 | 1.4 / 19 | 2.2 |
| the same, with pauses between background writes | 1.16 | 1.7 / 26 | 2.1 |

| 150 s, final settings, both at once on a busy machine | cores | write p50 / p99, ms | disk per live byte | stalls | memory |
| --- | --- | --- | --- | --- | --- |
| alone | 0.78 | 1.3 / 18 | 2.3 | 0 | 460 MB |
| beside the copy, which reached only 54 MB/s | 1.04 | 7.2 / **304** | 2.2 | **2** | 660 MB |

Each byte is written 2.2 to 3 times. A read's p99 is 0.4 ms (6 ms in the last row). Opening 1.5 GB took 0.1 to 0.5 s (1.2 s in
the last row). An empty store takes 3 KB of disk, 190 KB of memory and 35 ms to make; dropping Pebble's 100 ms timer took
its idle CPU from 770 to 400 µs a second (`BenchmarkIdle`).

**We missed** a write p99 of a few milliseconds, and did not reproduce 0.46 cores. The disk spent 3 to 7% of its time in
syncs slower than 5 ms, often when Pebble was doing nothing else, so much of the tail is the machine's; the rest comes as a
memtable is written out. The last row ran beside other heavy work, and has not been repeated on a quiet
machine. Until it is, the cause could also be Pebble's occasional rewrite of all values, which the short runs don't reach.

Of the CPU, reads take 35%, the log and its syncs 18%, writing values out 14% and the memtable 6%.

**Wrong guesses.** Pausing between background writes did nothing for the tail. Spacing commits halved the log's CPU
(0.05 core) but added 2 ms to every write, and latency comes first. Later, values got a [cache of their own](cpu.md), and copied ones [files of their own](packs.md).

## Limits

- Losing the end of the newest log looks like a crash. Only peers can tell, from the lower Progress.
- Damage inside a file of values is found when it is read, or by the scrub (under an hour for 1.5 GB), not at Open.
  The scrub reads through the caches, so it misses damage beneath a cached page.
- A read that hangs was not reported at first: see [the bug](bugs/hung-read-not-reported.md).
- What a damaged file costs, and how Pebble behaves on one, is in [damage.md](damage.md).

## A test that hung

`TestPowerCut` hung in 6 runs of 1,228 on a busy machine. All six had the same stacks: Pebble's in-memory disk takes a read lock twice to reuse a log, and a simulated
power cut on another goroutine asks for the write lock in between. A real disk has no such lock. The tests now reuse a log in two steps, and 1,861 runs had no hang.
