# Copied values go round Pebble

*[One log](log.md) has since replaced Pebble and the packs.*

**The problem.** With six two-core servers at Driftline's load, making a dead server's 1.5 GB again took 25 to 40 s, and
`bad-day.json` takes a second disk after 40. One run lost 960 objects. The newcomer's log said "memtable count limit reached"
ten times in 14 s, and each time its clients' writes waited. Its profile had a third of its two cores in Pebble's write path:
every copied byte went through a batch, the log, the memtable and a file of values, in the same queue as clients' writes.

## Options

| | why not, or what it gave |
| --- | --- |
| Ingest a table for each shard | Our plan until we read the code. Pebble 2.1 can't ingest separated values, so the first compaction rewrites them all, and it comes within seconds. Not built |
| Ingest tables into a key space of their own | Never compacted, but each ingestion holds up every commit for a sync of the manifest. Not built |
| Our own log for all values, with Pebble as its index | The cheapest by far, and a storage engine of our own, with recovery to get wrong. Not built |
| **Plain files for copied values only** | below |

A **pack** is values end to end, with no framing: each is checked against the sum in its head, as before. A goroutine of its own writes and syncs a
message's values *before* the node sees the message. The node is unchanged, and its `Put` then finds the value on disk by its tag and commits about 100 bytes.
A pack that nothing points to is deleted, and one that is under 40% current is emptied into Pebble at 4 MB a second.

Six servers at 5,000 operations a second each on one busy machine; one comes back with an empty disk. One run each, and the second
also has [the sync change](collector.md):

| | copies restored | write stalls | p99 of the run | worst 5 s |
| --- | --- | --- | --- | --- |
| `0539f85` | 24.5 s | 9 | 454 ms | 637 |
| packs | 15.3 s | 0 | 286 | 456 |

**It was not the main cause.** On separate machines repair still took 33 to 76 s with packs, on servers that were half idle. That was
[TCP's window](spare-connections.md), which emulated delay doesn't show.

## What it costs

- A second kind of file, and a second disk format. A disk of the first is relabelled when it is opened, and there is no way back.
- Up to 40% of what was copied is written once more, minutes later.
- Each pack keeps a file open. Beyond 256 of them, those with under 13 MB of current values are emptied too, one a second.
- A value in a pack takes a look-up and a read, and isn't in Pebble's cache.

The sender's cost is unchanged, about 3.5 ms of CPU for a megabyte, spread thinly over the look-up, the read, three checksums and two copies.
