# One event loop

**The problem.** At `417efe0` every connection had two goroutines, and nearly every message woke a thread. Go's scheduler was the largest item in the profile, at 44 of 220 µs an
operation. A program that did only the unavoidable work of the same traffic took 152 µs with goroutines, 90 with one epoll loop, and 47 with a turn at most every 500 µs.

**The design** is in `internal/loop`. One goroutine runs the node, the links to peers and native clients' connections. gnet has no TLS and nbio has its own, so the loop is ours, and `crypto/tls` runs over its buffers.

- A connection reaches the loop only after its TLS handshake and its hello. So the limits on callers with no token are as before, and no signature is checked on the loop.
- A connection without a descriptor, such as a WebSocket or any socket on macOS, has the same handler. Goroutines do its reads and writes.
- A turn takes 256 sockets, 1 MB from each client ([why](overload.md#after-the-event-loop)), and 4,096 frames from all of them. The node starts at most 256 operations in it, which replaced admission's cycles.
- An emulated delay is a due time in the connection's queue. The emulation's own timer went.
- Output is copied at once into pooled chunks, and input is lent to the handler. So the network side shares no buffer, and counts no references. `TestEarlyReuseBugsAreCaught` plants three early reuses.

## How it waits

The CPU of an empty turn, in µs, in a test program with one run each:

| time between turns | 0.5 ms | 5 ms | 25 ms |
| --- | --- | --- | --- |
| an ordinary system call | 108 | 195 | 294 |
| parked in Go's poller | 42 | **110** | **197** |
| a raw system call, which keeps its processor | **36** | 141 | 399 |

So an idle loop parks, and a busy one rests in a raw call. That also keeps the loop out of the run queue, where it would wait behind handshakes. The server raises `GOMAXPROCS` by one to make up for it.

## Two cores

`three-servers.json` with TLS, 30,000 objects and 10 s measured, alternately, on a machine of its own. Each server had `--server-cores 2`, and the three shared six CPUs. Medians of three, with the worst in brackets. Latencies are region a's, in ms over the floor.
The later build also has [one log](log.md), no value cache, and a core that allocates less.

| | `417efe0` | the loop alone | `9a2b472` | target |
| --- | --- | --- | --- | --- |
| CPU for an operation, µs | 234 (236) | 159 (164) | 134 (138) | 129 |
| allocations; KB allocated | 47; 13 | | 19.7; 2.8 | 15; 2 |
| context switches | 2.2 | | 1.1 | 1 |
| p50 | 1.2 (1.7) | 3.4 | 3.0 | |
| p99 | 9.2 (21.4) | 12.1 (12.4) | 8.6 (9.2) | 8 |
| p99.9 | 14.5 (39.9) | 16.2 (16.7) | 11.7 (13.8) | 15 |
| at twice the rate: p99 | 63 (175) | | 21 (23) | 12 |
| memory, MB | 1,200 | 1,300 | 520 (540) | 500 |

The loop alone is from an earlier series, in which `417efe0` took 236 µs. **The median is 2 ms worse,** since a read waits for several turns.

What is left is flat: writing sockets 18%, of which TLS is a third; reading them 8%; the node 25%; the store's writer 14 to 20%. We tried these on it:

| | µs an operation | |
| --- | --- | --- |
| as it was | 203, 175, 172 | |
| a busy loop locked to its thread | 174, 167, 161 | kept; p99 was lower in all six pairs, by 0.5 to 5.6 ms |
| huge pages under the heap, as with the ballast | 159, 163, 147 | kept |
| both | 155, 169, 139 | |
| a turn every 1 ms (another series) | 146, 158, against 178, 169 | not kept: the median rose by 1.7 ms more |

Of the allocations, two are in `crypto/tls`, three are the callbacks of the frontend, the token and the server, and one or two are names.

## Eight cores: a loss

**One server no longer carries as much as it did.** Nearly all clients were at one server with `--server-cores 8`, and 95% of the operations were reads. One run of 7 or 8 s at each rate:

| | offered: served, in thousands a second |
| --- | --- |
| `417efe0` | 30: 30; **55: 55**; 80: 49 |
| helpers read and write, and the loop waits for them (`4c7aa58`) | 28: 22; 40: 25; 52: 27 |
| they write during the next turn | 28: 28; 40: 28; 52: 22 |
| the same, with no value cache (`737bcc6`) | 28: 19; 35: 31; 42: 19 |
| they also read ahead, and start clients' requests | 28: 28; 35: 35; **42: 42**; 49: 27; 56: 33 |

The old engine ran only the node on one thread, and shared cached values. The loop also reads each value from the page cache, and copies it into the answer. Several loops would not help, since there is one node.

Those runs started the helpers when the loop was 60% busy. On fifteen two-core servers on separate machines that cost 7% more CPU, with no gain above the noise in three pairs. So they now start at 80%, which we have not timed.

## Connections that come all at once

Handshakes were already [bounded](unauthenticated.md), to 512 under way and 1,000 a second for each core. TLS 1.3 sessions now resume at any server. We connected 5,000 new clients at once to three busy servers, three times for each row:

| new handshakes a second for each core | all were served within | p99 of the clients that were connected |
| --- | --- | --- |
| 1,000, before the helpers read ahead | 1.7 to 1.9 s | 500 to 920 ms |
| 1,000, and down to a quarter of that as the loop gets busy (`e4c0100`) | 2.0 to 2.2 s | 350 to 450 |
| 500, likewise | 3.0 to 3.2 s | 280 to 470 |
| 300 | 3.2 to 3.4 s | 360 to 490 |

Nothing failed. But calm p99 is 88 ms, and no row is near twice that. The new clients shared the generator's process, which was itself 60 to 180 ms late at p99, so these runs can't show what the servers added.
The rate made no difference that we could see, so it stays at 1,000, with no feedback.
