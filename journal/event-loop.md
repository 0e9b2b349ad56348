# One event loop

**The problem.** At `417efe0` every connection had two goroutines, and nearly every message woke a thread. Go's scheduler was the largest item in the profile, at 44 of 220 µs an
operation. A program that did only the unavoidable work of the same traffic took 152 µs with goroutines, 90 with one epoll loop, and 47 with a turn at most every 500 µs.

**The design** is in `internal/loop`. One goroutine runs the node, the links to peers and native clients' connections. gnet has no TLS and nbio has its own, so the loop is ours, and `crypto/tls` runs over its buffers.

- A connection reaches the loop only after its TLS handshake and its hello. So the limits on callers with no token are as before, and no signature is checked on the loop.
- A connection without a descriptor, such as a WebSocket or any socket on macOS, has the same handler. Goroutines do its reads and writes.
- A turn takes 256 sockets, 1 MB from each client ([why](overload.md#after-the-event-loop)), and 4,096 frames from all of them. The node starts at most 256 operations in it, which replaced admission's cycles.
- An emulated delay is a due time in the connection's queue. The emulation's own timer went.
- Output is copied at once into pooled chunks, and input is lent to the handler. So a connection shares no buffer. `planted/bugs/buffers.txt` lists five early reuses.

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

## The rows that are missed

The latest figures are from a machine of its own, alternately, with 30,000 objects and 10 s measured. [Every run](runs/loop-and-rollout.md#the-loops-thread) is recorded. Medians of three, with the worst in brackets:

| | `417efe0` | `0aaeb56` | target |
| --- | --- | --- | --- |
| CPU for an operation, µs | 232 (240) | 156 (167), or 0.67 | 0.55 |
| allocations; kB | 46; 13 | 19.5; 3.0 | 15; 2 |
| p99 over the floor, ms | 19 (23) | 10 (14) | 8 |
| p99.9 | 43 (48) | 17 (23) | 15 |
| at twice the rate: p99 | 80 (128) | 37 (55) | 12 |

**CPU.** The profile is flat. On separate machines, wake-ups were 16% of it, the store's writer 16%, TLS 15%, sockets in the kernel 12%, the node about 20%, and copies of values 5%.
A relayed value is copied nine times outside the kernel, and six of those are in or around `crypto/tls`. Our own TLS records might save 6%, which is too little for a second implementation of TLS.
The attempts are under [two cores](#two-cores), in the next table, and under [when helpers start](#when-helpers-start).

**Allocations.** A read has nine: its name, four callbacks, and two structs with a timer each. A write has several times as many, at three servers.

| attempt | allocations; kB | µs | |
| --- | --- | --- | --- |
| decode requests and replies into the codec's own structs; hash a write's id on the stack; keep an object's slice of versions (`c7713ef`) | 18.4 against 19.1, which is within the spread between runs | no change seen | kept. Its first part saves two allocations for each relayed request, and three servers relay none |
| reuse the structs and timers of reads that have ended (`0293c49`) | 15.2; 1.8, against 18.4; 2.9 | 161, 157, 164, against 165, 161, 172 | removed. It meets the row for bytes. But it adds 45 lines, most of them to the core, a stale pointer would be a wrong answer, and p99.9 was higher in all three pairs |

**The tail.** A write waits for a sync, which may wait 3 ms for its commit, and every message waits for a turn at both ends. At twice the rate the loop's turns grow longer, and a read waits for several.
We shortened each gap, on a shared machine. It fell quiet for the last round at the higher rate, and that changed p99 more than either attempt:

| three runs: p99 over the floor, ms; µs an operation | 13,800 a second | 22,000 a second |
| --- | --- | --- |
| as it is | 32, 36, 17; 165, 161, 172 | 59, 61, 11; 125, 127, 101 |
| a turn every 250 µs | 27, 37, 32; 166, 166, 168 | 57, 44, 9; 129, 130, 102 |
| a commit every 1 ms | 26, 33, 17; 170, 164, 175 | 35, 38, 13; 129, 133, 118 |

Neither is kept. The shorter turn shows no gain above the noise. The shorter commit gap helped at the higher rate while the machine was busy, but it met no row then. It also triples the syncs that a cheap disk may be asked for, and one run passed the limit of one context switch for an operation.

## Eight cores

**At first one server no longer carried as much as it had.** Nearly all clients were at one server with `--server-cores 8`, and 95% of the operations were reads. One run of 7 or 8 s at each rate:

| | offered: served, in thousands a second |
| --- | --- |
| `417efe0` | 30: 30; **55: 55**; 80: 49 |
| helpers read and write, and the loop waits for them (`4c7aa58`) | 28: 22; 40: 25; 52: 27 |
| they write during the next turn | 28: 28; 40: 28; 52: 22 |
| the same, with no value cache (`737bcc6`) | 28: 19; 35: 31; 42: 19 |
| they also read ahead, and start clients' requests | 28: 28; 35: 35; **42: 42**; 49: 27; 56: 33 |

The old engine ran only the node on one thread, and shared cached values. A profile of the loop's thread showed what else was on it now: answers 16%, of which the copy of the value was 10%; reading values 6%; polling 5%.
The loop also read sockets, or waited for them, while it had other work. We moved these one after another, on a machine of its own, for 6 s a run:

| thousands served a second, three runs | of 51 | of 56 | of 63 |
| --- | --- | --- | --- |
| `417efe0` | 48, 51, 51 | 56, 56, 56; 10, 487 and 0 calls failed | 49, 58, 63; later 63, 51, 63 |
| helpers only read and write sockets | 31, 34, 33 | | 30, 32, 33 |
| the node works on the last turn's requests while they read | 39, 35, 39 | | 37, 37, 36 |
| a helper also reads values | 45, 43, 41 | | 38, 39, 37 |
| a helper also gives the answers, from values that become garbage | 51, 51, 51 | | 50, 47, 47 |
| **the same, with a count of each buffer's owners** (`3971e7a`) | | **56, 56, 56; none failed** | 61, 53, 57 |

So the server carries the 55,000 that were asked for. **Its limit is still about a tenth below `417efe0`'s better runs.** The node is now about 80% of the loop's thread, and there is one node.

[The log's design](log.md#values-that-make-no-garbage) rejected counting references, and the core still counts none. Only `Result.Hold` shares a buffer, and a release that is missed makes only garbage. The simulator and a real server each catch a planted early reuse.

We also thought of giving clients' sockets to several loops, with no helpers. That is simpler, but a server with little load would pay a wake-up for every answer. It was not built.

## When helpers start

Helpers began to work whenever the loop was 80% busy. On two-core virtual machines that was much of the time, although the loop used under half a core: the rest was waiting for a processor.
Calm `quarter.json` on fifteen such servers, two runs each in turn, from regions a / b / c:

| | p50, ms | µs an operation |
| --- | --- | --- |
| helpers from 80% | 59 / 65 / 101; 65 / 80 / 108 | 166, 169 |
| none | 56 / 59 / 117 (a starved machine); 54 / 58 / 96 | 160, 157 |
| none, and the gap between turns grows to 2 ms as the loop gets busy | 67 / 63 / 103; 65 / 60 / 102 | 160, 154 |

*Wrong guess:* that longer turns would pay for themselves. They cost region a 10 ms of p50 and saved nothing.
Helpers now also wait for a turn of 4 ms, divided by the number of spare cores (`9ca7295`). So a two-core server gets them only when it is behind. That rule itself was not in these runs.

## Many large values at once

With 260 watches of 1 MiB, `TestAttacks/greedy -full` gave turns of over 100 ms. We logged each long turn, and looked at `perf`'s samples within it. **Nearly all the time went on first touches of fresh memory,**
which we estimate at up to 4 ms a MB on our virtual machines. In some runs they cost far less. The loop took that memory in three places:

- One batch of small answers from peers could end any number of reads, and each cloned its value for a watcher. A reader now shares the copy's buffer (`e1542ce`).
- A peer's input was gathered, up to 4 MB, in a buffer that kept doubling. It is now delivered after each read (`868d1ff`).
- **Still so:** such a batch can end many *relayed* reads, and each is copied into a link's queue, which holds 32 MB. The cure would be to weigh a read by its value when it is admitted.

The longest turns of three runs in turn were 15, 95 and 79 ms before, and 40, 28 and 35 after. Five more runs on a busier machine had two turns of nearly 70 ms, both from the last cause.

**The limit of 4 MiB of reads in a turn costs Driftline's traffic nothing.** Three servers at 22,000 operations a second read about 26,000 batches, and none reached it. CPU was 125, 127 and 101 µs with it, and 126, 129 and 104 without.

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
