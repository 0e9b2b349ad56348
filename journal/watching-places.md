# Watching a place

**Problem.** A headset that entered a room had to list it, which took 300 to 590 ms for 50 names, and then open a watch for each name.
Nothing told it of a new name, so the plaza had newcomers ring a bell, and it broke at the 1,024th visitor. Each watched object also
cost its server a quorum read every 1.5 s. The target is 500 watchers of 200 objects that each change 10 times a second, with
changes under 250 ms old at p99 and the writers' p99 within 1.25 times.

## Hints, then reads

As [for one object](watching.md), every value that a watcher gets is the result of an ordinary atomic read. What is new is how a server learns which names to read.

| option (only the last was built) | verdict |
| --- | --- |
| Copies push what they store | A stored value may never be readable. It would save the read's round trip, and need a proof of its own |
| Repeat the listing that `List` uses | It has no versions, first pulls the whole shard from a majority, and refuses during a handover and at a stand-in |
| Wait until a digest of the nearest copy's entries changes, then send them all | Each change costs a scan of the shard's index and the whole listing, up to 200 times a second |
| **Follow the nearest copy's change log, and check against a quorum's index** | A change costs one entry and one read. A quiet place costs no reads |

- **Follow** (`feed/feed.go`) is quick and promises nothing. A copy keeps a log of its last 4,096 synced versions, but only while someone follows it.
- **Index** (`node/index.go`) is the query phase of a read for all the names at once. It merges the answers of a quorum that were all given in one view.
  It runs every 1.5 s, for each new watcher, and when Follow has had to change copies. A member whose entries match the last index's digest sends none.

A new watcher gets the state once an index that began after it joined shows no object to be behind. Where the index has the very version
that the server has already read, no read is needed, so a crowd that joins costs an index every 20 ms and not 200 reads each. In a place that nobody
was watching, Follow's first answer starts the reads while the index is on its way. That is the one round trip. It takes two if the nearest copy
lacks something, and one more for each 1,024 objects.

Tombstones are read too, once. A delete that failed may have reached only one copy, and an object that was shown as absent must not come back at its old version.

At first a name was read once for each version that any hint named. But an index can name a version before it is synced. The read then returned the
older one, Follow's hint was taken for a repeat, and the change waited for the next index. Now a hint from Follow always counts.

The simulator checks each index against what clients had been told. An index that trusts the first member to answer fails 1 seed in 7. One that merges answers from
different views was not caught in 3,000 seeds, until the simulator started an index at each server with an old view and held up the members that had the write. It now fails 4 in 6,000.
There is no model in Spin, since an index is a read's query phase with a stricter rule for its quorum, and stores nothing.

## One operation for clients

A read of a place is a watch that is dropped after its state. The state can exceed a frame, so a separate operation would have needed the same
reassembly in every client. Clients never order versions: a new subscription's state is at least as new as all that came before it, so they only
compare for equality. The price is that a change can be older than the answer to the client's own write, which a watch of one object never is.

Changes go out in at most 40 batches a second, each encoded once for all of a server's watchers. A watcher that hasn't taken the last batch gets
a map of its own, which keeps the latest of each name.

## Who pays

One token could watch 256 values of 1 MiB and fill the hub. Now each watcher is charged for all the memory that it keeps alive (`watched_bytes`), even if
others share it; a shared charge would rise when the others left. A place is charged from the sizes in its hints, before any value is read.

A listing was charged 20 requests, and could scan 2,048 shards. Now it is also charged 3 for each shard. That is 3 s of a default token's allowance, so
the debt is on a meter of its own. On the meter for requests, one listing would have stopped a headset's reads for 2 s.

That still left four ways to make a server or a client work for nothing.

- **A listing's catch-up.** If two copies' digests differ, as they do while a shard is being written, one copy searches the whole shard. That took 12 ms for
  each page of differences with 100,000 names. A large shard is now searched in order, so a page ends its search, in 4 ms. The scan's coordinator counts the names, the entries
  and the tombstones that it had to read, and reports them as so many reads. Limiting the catch-up to the listing's prefix would save more, but changes the
  protocol and does nothing for an empty prefix. The charge arrives by a callback, since a listing starts eight scans and may return after the first. A scan that fails is charged only the flat 3.
  A default token that listed such a place as fast as it could got 13 pages a second, and another client's p99 went from 7 to 12 ms, in one run on a busy machine.
- **The sorted index** was built by the first search, in one event of the engine. It is now begun when a shard reaches 2,049 names, and then changed a name at a time, which takes 1.7 µs
  with a million names. It keeps names end to end in blocks of 4 KB, so the collector has little to scan. The price is a third copy of each name in a large shard, watched or not.
- **`SCAN` cursors** were evicted oldest first, so one client could evict everyone's. Now the subject that has most loses its oldest.
- **Deletions that an application hasn't taken** grew without bound in the Go and C# clients. Beyond 20,000 entries they now drop the subscription, and the next state shows what has gone.
  The TypeScript client already dropped the deletions of names that it had never shown.

An `EventSource` can't set a header, so a watch, and nothing else, may carry its token in the URL. An `EventSource` also gives up for good on any status but 200,
so "unavailable" is sent as an event, after which the browser reconnects. The proxy of `theseus dev` lacked that rule, and a browser that watched
through it stopped for good when a server was killed. So did a server that had too many clients.

## Figures

Reading a place of 200 objects of 1 KB that nobody was watching, on 9 servers with round trips of 40, 80 and 120 ms. Each figure is the median of 9 calls, on a machine that was busy with other work.

| from region | one `Get` | `GetPlace` | a listing and then `GetMany` |
| --- | --- | --- | --- |
| a | 41 ms | 44 ms | 128 ms |
| b | 41 ms | 43 ms | 125 ms |
| c | 81 ms | 84 ms | 247 ms |

In one run on the same cluster, with a write every 20 ms, the oldest value that any watcher held was 150 ms old in calm and 174 ms during a drain. When region c's
holder died silently it was 123 ms in the other regions and **2.3 s** in c. That was the client's watchdog; see [below](#a-watcher-whose-server-dies).

`theseus bench watch --objects 200 --writers 200 --watchers 500` plays the target. These runs of 10 s were at `0e36415`, on a quiet machine of 32 cores, with
12 servers of two cores each. Ages count from the start of the write. Each figure is that of the worst region, which for ages is always c.

| values | age on arrival, p99 | writers' p99 | servers' cores, alone and watched |
| --- | --- | --- | --- |
| 128 bytes | 196, 194, 194 ms | 1.04, 1.09, 1.06 times | 2.3 and 5.0 to 5.4 |
| 1 KB | 198, 195, 195 ms | **1.35**, 1.18, 1.18 times | 2.3 and 5.3 to 5.7 |

The ages are met. With 1 KB values the writers' p99 was missed in one run. The watchers then take in about 700 MB a second, and they shared a process with
the writers. **The delay was that process's, and not the servers'.** These runs alternated on a quiet machine, with the same server code, and give the worst region:

| the watchers are | writers' p99 | the benchmark itself began writes late by, p99 | age on arrival, p99 |
| --- | --- | --- | --- |
| in the writers' process | 1.06, 1.20, **1.41**, 1.11 times | 3.4, 3.6, 5.9, 4.7 ms | 196, 195, 197, 196 ms |
| in a process of their own, as now | 1.08, 1.06, 1.05, 1.08 times | 1.5, 1.3, 1.3, 1.4 ms | 195, 194, 194, 195 ms |

A watcher got 1,150 to 1,650 of the 2,000 changes a second. Writes come at random times, and one that is overwritten before it has been read and sent is skipped.

## A watcher whose server dies

A client that only watches can't tell a quiet place from a dead server, so it pings. All three clients meant to do so after a second of silence. The Go client only looked once a
second whether it had heard anything, so it took up to two. All now ping 700 ms after the last bytes, and give the ping about 200 ms.

| Go client, on a busy machine | before | now |
| --- | --- | --- |
| the oldest value that a watcher in c held after its server froze, in five runs on 9 servers | 2.37, 2.17, 1.96, 1.72, 1.52 s | 1.08, 1.26, 1.06, 1.07, 1.24 s |
| a server's CPU for 667 watchers of a place in which nothing happens, with TLS, in one run | 0.03 cores | 0.03 cores |

Those 667 are one server's share of Driftline's 40,000. A headset that hears anything within 700 ms sends no pings. Heartbeats from the server would halve
the packets, but need a change to the protocol, and a client would still have to ping older servers.
