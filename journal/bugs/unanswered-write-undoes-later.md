# A Redis or HTTP write that timed out can undo its caller's later one

**A limit,** which [the conditions](../../docs/conditions.md#writes-that-their-callers-have-given-up) state: no server can end it. Lost data. Found by an outside tester.

**How it shows.** A caller sends a write to a frozen server, gives up after 0.1 s, and keeps its connection. It writes again through another server. The first wakes within a second, and applies the earlier write.
So it is if the write had begun before the server froze, or if the network held it up.

**Cause.** These protocols carry no deadline and no order. The server sees just what it would if a second caller had made the later write, and the first were still waiting.

**Attempts.** A server starts no write [after a close](write-outlives-its-caller.md), [behind a hidden one, or after it has lain for a second](abandoned-large-write-undoes-later.md).
A shorter limit would fail writes at every hiccup, and none helps against the network. A whole fix needs the caller's part, as our own clients' tag ranges are.

**Why no server can end it.** Take two runs. In one, a caller's write is held up, and it gives up and writes again elsewhere. In the other, a second caller makes that later write, and only then does the first send its own.
Every server gets the same bytes at the same times. In the second run the write must be applied, or no plain `SET` could ever succeed. So it is in the first.

A tester showed that at 400 kbit/s, where a large write and its close take seconds to cross, and arrive together. [A freeze in the middle of a pipeline](freeze-in-pipeline-undoes-later-writes.md) can be told, and is fixed.

## A second check

A tester who had not written the argument looked for other evidence that a server could use, and found none.

| idea | why it fails |
| --- | --- |
| TCP's timestamps, or the round trip, to date the request | A retransmission has a fresh stamp, and a proxy starts a new connection |
| Date the write by its connection's last answer | An idle pooled connection would then lose to writes that ended before it sent, which is not linearizable |
| Refuse if the same address or token has written the object since | Many callers share both, and the later write may come from another |
| Probe the caller before starting | Its kernel answers while a pool keeps the connection |

The advice had been "use a condition", and that was wrong. On real servers, the tester held four writes up with a cut, wrote again through another server, and healed the cut.

| the held write | the caller's later write | the object ends as |
| --- | --- | --- |
| `If-Match: "ETAG"` | a put | **the later value** |
| `If-Match: *` | a put | the held value |
| `If-None-Match: *`, and so `SET NX` | a create, and a delete | the held value: the object is back |
| `SET k v IFEQ old` | `SET k old` | the held value |

So there is no safe form of a create in Redis. Over HTTP, a caller that repeats a write under [an id](../http-write-ids.md) until it succeeds has made the held copy a repeat, for as long as the key is kept.

**Test.** `TestAHeldUpWriteInASafeFormUndoesNoLaterOne` replaces the one that was expected to fail. It holds a write of each safe form up, and a plain one, which lands.
