# One event loop

**The problem.** At `417efe0` every connection had two goroutines, and nearly every message woke a thread. Go's scheduler was the largest item in the profile, at 44 of 220 µs an
operation. A program that did only the unavoidable work of the same traffic took 152 µs with goroutines, 90 with one epoll loop, and 47 with a turn at most every 500 µs.

**The design** is in `internal/loop`. One goroutine runs the node, the links to peers and native clients' connections. gnet has no TLS and nbio has its own, so the loop is ours, and `crypto/tls` runs over its buffers.

- A connection reaches the loop only after its TLS handshake and its hello. So the limits on callers with no token are as before, and no signature is checked on the loop.
- A connection without a descriptor, such as a WebSocket or any socket on macOS, has the same handler. Goroutines do its reads and writes.
- A turn takes 256 sockets, 128 KB from each client, and 4,096 frames from all of them. The node starts at most 256 operations in it, which replaced admission's cycles.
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
