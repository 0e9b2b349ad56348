# The order of a client's calls

**The problem.** A game doesn't await its writes. Tried that way, a player who had left stayed in the room 193 times of 200, and an avatar went back 30 frames across a stall.
The promise that cures this is in [promises.md](../docs/promises.md#the-order-of-a-clients-calls), and the rules are in [protocol.md](../docs/protocol.md#order).

## A stream of puts

**Merged:** the client has one write under way for each name, and sends only the last of those that wait. **Pipelined:** it sends each put at once with the name of
its predecessor, and the servers give it a higher tag. Only the client's half of the second way was built: the servers ignored the predecessor, so its figures are a best case.
The experiment is `test/stream` in `cc31e93`, and was then removed. A writer in region c puts 1 KB sixty times a second, and a watcher in region a notes in each frame how old its picture is. Each range is of three alternating runs.

| the writer's link | way | age, p50 (ms) | age, p99 | uplink (KB/s) | between regions |
| --- | --- | --- | --- | --- | --- |
| fast | merged | 133 to 150 | 200 to 433 | 13 | 45 to 50 |
| | pipelined | 67 to 81 | 101 | 68 | 183 |
| 60 ms | merged | 216 to 232 | 283 to 350 | 8 | 36 to 40 |
| | pipelined | 100 | 118 to 135 | 68 | 183 |
| 60 ms and 40 KB/s | merged | 266 | 350 | 7 | 32 |
| | pipelined | 1,370, and rising | 2,200 after 5 s | offers 68 | 196 |

We chose merging. Pipelining halves the age on a good link, but sends four or five times the bytes between regions, and builds a backlog without end on a thin link.
It would also put a new rule into the register: a put that is retried must keep its tag below its successor's. A bounded window of pipelined puts could have the best of both, at that price.

## Reads and adds

A plain queue would fill without end under a put and a get in every frame. So a read is sent at once, and only its answer waits. If that answer is older than what
the call before it left, then that state became current after the read began, and the read may return it. Reads between merged writes are answered from those writes.

Adds commute, so they could have gone out together. But their totals would then come back out of order. They are sent as a sum instead, and each total is worked out from the last.
An add's answer had to gain the counter's expiry, for the reads between two adds.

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

**A write that ends as unknown is left out of the order.** To keep it in, the client would have to block the name until it knew the outcome, which may be never.

## Ownership

A lock in one object doesn't guard another: a former holder overwrote the ball five times of five. With the lock and the ball in one object, the ball would vanish with its owner.
So there are two objects, and a new owner changes the ball's version before it begins. Every write of an owner is a swap on a version that it saw while it held the lock.
A late write then landed in none of ten tries. The price is two round trips for each write: 10.5 writes a second with a quorum 40 ms away, and 5.4 at 80 ms. Taking took 240 and 420 ms.
Ownership at frame rate would need the owner's epoch in the tag.
