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

## Damage

A build once narrowed a promise (`df64802`): a table that was cut short usually cost the whole disk, since that table also had the server's own records. The promise is now wider than it first was.
Any one file can be lost without costing a vote, except the identity and the tail of the log. Losing a part of both checkpoints costs exactly the shards in that part, where the sums of rows and columns cost up to 95 of 300.

A tag that is damaged in the tail still costs the disk, as one in Pebble's log did. A damaged value there no longer does, and values are 99% of the tail.

We planted 18 bugs in the store, such as each missing sync. Four passed the tests at first, all about the edge between a checkpoint and its tail, and `TestACheckpointNeedsAllOfItsTail` and `TestALogThatHasGoneIsNoEmptyLog` now catch them.
