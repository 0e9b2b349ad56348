# One log for all values

**The problem.** Storage took 39 of a server's 220 µs an operation, and Pebble's flushes were the second cause of slow requests. Each value was
copied into a batch, a write-ahead log, a memtable and a file of values, and read back through a cache into fresh garbage. Copied values went round all that, in [packs](packs.md).
Of the store's 4,372 lines, about half guarded Pebble against failed writes and corrupt files, or read its formats after damage.

## Options

| | |
| --- | --- |
| Pebble and packs | what we had; `ad56763` is nearly the last build with them |
| a log of values, with Pebble for tags and records (WiscKey) | Either two syncs for a commit, or our own replay into Pebble. All the code for Pebble's damage stays. Not built |
| **a log of everything, with the index in memory (Bitcask)** | Chosen. A server had every name in memory anyway, twice |

We keep Pebble's `vfs` package, for its crashable file system and its injection of errors.

## Decisions

- **A commit is one frame:** a header, the values, and the changes to the index. That is one sync, and one write for each 2 MB. The header's checksum leaves the values out, so a damaged value costs no tag.
- **Checkpoints, rather than Bitcask's hint files.** With hints, a removal must stay in the log until every older put has gone. With a checkpoint, the cleaner needs only to move values.
  It is fuzzy, so no commit waits for it. Its two copies add about a sixteenth to what is written.
- **A frame begins with a random marker.** Segments are reused, so beyond the end of the log lie old values, which clients chose. Without the marker, one could pass for a commit.
- **Every start makes a checkpoint and begins a segment.** So nothing is ever appended after a torn commit, and a damaged copy is replaced. The last commit is written and synced again,
  since it may be only in the page cache.
- **The cleaner's moves ride in clients' commits,** 256 KB at a time, and so cost no sync of their own. It lets garbage grow as large as the live data.
- **There is no digest.** It existed because Pebble could lose a file without noticing. Commits are numbered, and a checkpoint lists its parts.

## Figures

`BenchmarkShare` offers one server's share of Driftline to the store alone. The first two cases run long enough for cleaning. [Every run](runs/log.md) of the last two is recorded.

| | | cores | write p99, ms | memory, MB | disk for a live byte | a start, s |
| --- | --- | --- | --- | --- | --- | --- |
| a shared machine, 75 s, one run each | Pebble | 0.65 | 23 | 417 | 2.2 | 0.5 |
| | log | 0.34 | 13 | 114 | 2.2 | 0.2 |
| 125 MiB/s and 3,000 IOPS, half the rate, 120 s; both on each of four machines | Pebble | 0.35 to 0.53 | 10 to 21 | 430 to 470 | 2.0 | 0.1 to 0.3 |
| | log | 0.33 to 0.42 | 6 to 11 | 90 to 98 | 2.1 | 0.4 to 1.0 |
| 12 GB in 4 GB of memory, 0.3 of the rate; two machines each | Pebble | 0.12, 0.35 | 4, 33 | 702, 742 | 1.1 | 0.3, 1.1 |
| | log | 0.22, 0.29 | 9, 8 | 319, 317 | 1.1 | 3.6, 4.9 |

The log wins the first two. The third shows no winner: those machines differ by a factor of two, and the run ended before either store had to clean.
**A start is slower,** since it reads the whole tail, which can be 32 times the size of the checkpoint. The store went from 4,372 lines to 2,631.

## Values that make no garbage

A value's bytes are only lent, for the length of one call, and whoever keeps them copies them into a pooled buffer that it alone frees. We also considered counting references, which saves copies.
But a count that is missed anywhere in the core is a wrong value, whereas a copy that is never freed is only garbage. Those copies take about 2% of a server's CPU. A read's result [may now be shared](event-loop.md#eight-cores).
The simulator spoils each value when its loan ends, and catches each of three planted bugs within two seeds.

The event loop reads a value from the page cache itself (`RWF_NOWAIT`), and leaves a miss to a worker. So the cache of values and the ballast have gone.

**Missed:** a newcomer was to allocate 0.1 byte for each byte that it copies. It allocated 530 MB while it copied between 1 and 1.5 GB, against over twice the bytes before. Two fifths of that fill the pools,
and the rest is about 3 KB for each object and its shard: messages, entries and tables.
A first version gathered each commit in one buffer. On a slow disk commits grew to tens of MB, and that buffer became the largest source of garbage. A pooled buffer was little better, as each size has its own pool. It now has a fixed size.

**Memory.** The pools keep what the last burst needed, and Go lets a heap double. An overload of large writes then took 1.8 to 1.9 GB, and failed its test. With the fixed buffer, and a heap that may grow by 40%, it takes 0.9 to 1.1 GB.
Calm `three-servers.json` with TLS took 509, 513 and 520 MB with 40%, and 679 and 689 with 100%, at no more CPU. Those were short runs soon after the objects were loaded. The target was 500, and `417efe0` took 1.5 GB.

## Damage

A build once narrowed a promise (`df64802`): a table that was cut short usually cost the whole disk, since that table also had the server's own records. The promise is now wider than it first was.
Any one file can be lost without costing a vote, except the identity and the tail of the log. Losing a part of both checkpoints costs exactly the shards in that part, where the sums of rows and columns cost up to 95 of 300.

A tag that is damaged in the tail still costs the disk, as one in Pebble's log did. A damaged value there no longer does, and values are 99% of the tail.

We planted 18 bugs in the store, such as each missing sync. Four passed the tests at first, all about the edge between a checkpoint and its tail, and `TestACheckpointNeedsAllOfItsTail` and `TestALogThatHasGoneIsNoEmptyLog` now catch them.
