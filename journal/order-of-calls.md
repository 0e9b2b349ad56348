# The order of a client's calls

**The problem.** A game doesn't await its writes. Tried that way, a player who had left stayed in the room 193 times of 200, and an avatar went back 30 frames across a stall.
The promise that cures this is in [promises.md](../docs/conditions.md#the-order-of-a-clients-calls), and the rules are in [protocol.md](../docs/protocol.md#order).

## A stream of puts

**Merged:** the client has one write under way for each name, and sends only the last of those that wait.

**Pipelined:** the client sends each put at once, and names a time for its tag that is after its predecessor's. The servers give the put that time or refuse it, so the tags rise
however the puts travel. A put that fails shares the fate of its successor, and only one without a successor is retried. **With a window,** at most eight are under way, and those that wait are merged.

Both are in `234eb2b`, in the Go client and the servers, and `a847eeb` removed them. In its `test/stream`, a writer in region c puts 1 KB sixty times a second to six servers,
and a watcher in region a notes in each frame how old its picture is. Each range is of three alternating runs on a busy machine. No put failed.

| the writer's link | way | age, p50 (ms) | age, p99 | uplink (KB/s) | between regions |
| --- | --- | --- | --- | --- | --- |
| fast | merged | 133 | 200 | 13 | 57 to 58 |
| | pipelined | 82 to 83 | 84 to 85 | 66 | 195 |
| | with a window | 82 to 83 | 84 to 167 | 66 | 196 to 198 |
| 60 ms | merged | 217 | 300 | 8 | 44 to 45 |
| | pipelined | 100 | 117 to 120 | 66 | 191 to 194 |
| | with a window | 116 | 134 to 166 | 58 to 59 | 175 to 176 |
| 60 ms and 40 KB/s | merged | 266 | 350 | 6 | 41 to 43 |
| | pipelined | 1,350, and rising | 2,200 after 5 s | 38, which is all | 122 |
| | with a window | 200 to 215 | 234 to 249 | 38 | 128 to 129 |

All three kept the order while the writer's server stalled, died and drained. With servers that ignored the named time, eleven versions came out of order, so the check can fail.
A stall or a death aged the picture to between 650 and 780 ms, whichever the way.

**We kept merging.** Plain pipelining builds a backlog without end on a thin link, which rules it out. The window is a real rival: its picture is 50 to 100 ms fresher on every link.
But it sends three to four times the bytes between regions, has the servers write five to eight times as often, and fills a thin link, where the headset's other calls would then queue.
It also adds a rule to the register, which was never modelled, and it was not yet ordered against the client's reads. A game that needs that freshness could be offered it as an option.
[Chains](chains.md) later brought the window back, with another rule in the register.

## Reads and adds

A plain queue would fill without end under a put and a get in every frame. So a read is sent at once, and only its answer waits. If that answer is older than what
the call before it left, then that state became current after the read began, and the read may return it. Reads between merged writes are answered from those writes.

Adds commute, so they could have gone out together. But their totals would then come back out of order. They are sent as a sum instead, and each total is worked out from the last.
An add's answer had to gain the counter's expiry, for the reads between two adds.

The request for merged writes belongs to none of their callers. It runs until the latest of their deadlines, and a caller who cancels meanwhile is told *unknown* without ending it.
At first it ran as the last caller's own request, and so that caller's deadline or cancellation left all the others unknown.

A merged put can't return the version of the put that replaced it. A compare-and-swap on that version would then succeed on a value that its caller never saw. It gets a version just below, which matches nothing.

## What it costs

A write that overlaps an earlier call of its own client waits for it. In `handover.json` each of 300 clients writes the hot object about seven times a second, so many do.
These are runs of 20 s on one busy machine, with the same servers, and with clients that keep no order or keep it.

| p99 in ms, run by run | no order | order |
| --- | --- | --- |
| `handover.json`, all calls | 109, 122, 223 | 168, 205, 237 |
| its hot writes in region c, where the floor is 80 | 124, 145, 274 | 201, 266, 334 |
| `scoreboard.json`, all calls | 188, 293, 725 | 588, a run that failed 4,067 calls, 336 |

So the promise costs such a writer up to a second round trip. The scoreboard's p99 says little, because it follows the machine: the generator was from 14 ms to 7.6 s late at p99,
the latter in the run that failed. On starved cores both kinds of client collapsed alike. In the other five runs all 2,000 adds a second succeeded.

`Unordered` is there for a client that independent callers share. The fault tests use it, so that merging doesn't lighten their load.

## A put behind its own client's read

Since [chains](chains.md), this is the wait that is left. Three runs each took turns on 32 quiet cores, with TLS and data in memory:
`driftline --scale 0.15 --calm --seed 7` for 12 s, with one hot object and 100,000 others. The floors are 40 / 40 / 80 ms.

| p99 from a / b / c, ms | hot writes | all calls |
| --- | --- | --- |
| in order | 80 to 82 / 76 / 165 to 166 | 52 to 54 / 52 to 53 / 95 |
| `Unordered` | 53 to 59 / 56 to 57 / 100 to 101 | 51 to 52 / 51 to 52 / 92 to 93 |

So the order is no longer most of the calm tail: it is 2 ms of 12 to 15. It is all that hot writes miss their target by.
Each client reads the hot object 0.67 times a second, so 3% of its puts in a meet a read, and 6% in c. If they wait for the rest of it, p99 is 79 and 161 by calculation, which is what we see.
At full size the same reads are spread over 40,000 clients, and under 1% of puts would meet one.

**That wait is one that the order needs.** These were reasoned out, and none was built:

| option | why not |
| --- | --- |
| send the put at once, and check the read's version afterwards | If the read has seen the put, or its server dies, no answer is left that comes before the put. The read would fail, and a death may fail no call |
| the relay holds the put until the read has ended | The read's answer can still die with the relay. And it saves only the client's own link |
| the put returns the version before it | The same, as a retry can't get that version back. Members would have to keep overwritten values for the retry window |
| the read returns an earlier put that is still under way | Another client may have overwritten that before the read began |
| put the value again after a read that saw it | It would appear twice |

A caller that doesn't need its read to come first can use a second client for reads, or a watch.

## A write that ends as unknown

It was left out of the order at first, on the grounds that the name would be blocked for ever. But the next write needn't know the outcome, only that it is settled.

- **A plain write after a plain one** starts its tag range where the unknown one's ended, so its tag is higher whatever happens. A server's batch of writes keeps to the latest of their starts.
- **An unknown update is withdrawn.** The server runs an update with the same id and a condition that can't hold. Either that finds the first one's outcome on record, or it records a failure,
  and a failure on record is final. If the id is older than the records, no sequencer will take it. So this works at any age, and adds no rule to the consensus.
  Finishing the update instead would have been simpler. But an application that had read the counter, seen no trace of its add, and added again would then always count twice.
- **An update after a plain write** takes its tag from the version that it finds, which may be below the unknown tag. So the client first finishes that write, by an ordinary retry.

All of it is done when the next write comes, so a client that gives up in an overload adds nothing to the load. The cost falls on that write: up to 2 s of waiting, or two more round trips.
A stream of puts whose deadline is shorter than their round trip now lands two a second. A server of an older build can't withdraw, and then an unknown update stays outside the order.

**The last case.** A plain write can be retried for only 10 s, since the members forget their votes. If its only copy is on a member that stays cut off for longer, and the client's next write is an update,
the plain write could still surface above that update. The history is linearizable. To close it, the update would have to lift the object's tag, and could then pass over another client's plain write unseen.
So [it waits for every member](bugs/client-lost-put-undoes-update.md), unless a read shows that the write is settled.

## Ownership

A lock in one object doesn't guard another: a former holder overwrote the ball five times of five. With the lock and the ball in one object, the ball would vanish with its owner.
So there are two objects, and a new owner changes the ball's version before it begins. Every write of an owner is a swap on a version that it saw while it held the lock.
A late write then landed in none of ten tries. The price is two round trips for each write: 10.5 writes a second with a quorum 40 ms away, and 5.4 at 80 ms. Taking took 240 and 420 ms.
Ownership at frame rate would need the owner's epoch in the tag.

A watch can show a client as the owner before its own `own` has returned. The plaza lost a click that released the ball in that gap, which failed its test once. A release now waits for the taking.

An owner whose renewal ended as unknown must tell its own lock from a namesake's. A random token in the lock would change what its readers see, and the lock's time would make fencing depend on clocks.
The version is enough: a renewal raises it by one, and a new lock by at least two, as a deletion comes between.
