# A budget for callers with no token

**The problem.** At `4d7cf3e` a secured server accepted every connection, and gave each a goroutine, TLS state and buffers at once.
Silent connections used up its descriptors, which stopped the store. One HTTP request with 60 KB of short headers held 1.3 MB for ever,
and one Redis command of short words took 64 MB. Under the flood that is now a test, its memory grew by 521 MB within 1,579 connections.

A cap alone would not do. Before the token, 40,000 headsets that reconnect look just like an attack, so whoever filled
the cap first would keep them out. Other servers come in by the same port.

## Options

The first three were rejected on arithmetic, and not built.

| option | why not |
| --- | --- |
| Refuse beyond a cap | 10,000 silent connections lock everyone out, peers included. |
| A cap, and evict the oldest for each newcomer | A slot lasts for slots ÷ arrivals. One-byte connections at 50,000 a second leave 10 ms, which is less than a round trip. |
| A first-in, first-out queue for slots, each safe for a second | Behind 10,000 attackers the wait is 20 s. A client gives an attempt 1 to 4 s. |
| **The same queue, last in, first out** | Chosen at first, and [since refined](#cpu-time). The attackers' backlog rots at the bottom, and a newcomer competes only with other newcomers. |

`internal/socket/connlimit` has the design. Three further rules each close a way round it:

- A handshake that fails keeps its slot for its whole second. Otherwise a caller who hangs up at once would get unlimited CPU.
- A waiting connection that has sent more than a ClientHello is closed. Its bytes sit in the kernel, which counts toward a container's memory.
- Sources are ranked: other servers, quiet addresses, noisy addresses. The tests come from one address, so they get no help from this.

Bounds on bytes weren't enough either, since parsers multiply them. `net/http` spends about 100 bytes on a header of five, so lines are counted
beneath it. redcon allocates the rest of the line for each word of an inline command, so we split those ourselves.

## What failed

**A goroutine for each waiting connection.** It looked cheap, and the mixed attack passed at 160 to 170 MB. But 10,000 silent connections took 81 MB, and
several single attacks reached the limit of 200 MB. An epoll instance of our own replaced the goroutines. On other systems there is none, and silent
connections take slots. In the same change the estimate of a handshake's garbage was doubled, so the two gains can't be told apart.

That estimate exists because the collector's ballast lets a quiet server's heap grow by 225 MB between cycles. So the limiter starts a cycle after
about 48 MB of garbage, unless one has run anyway. The ballast has since gone, and [so has this](less-code.md). That went with the ballast.

**Halving the rates** of accepts and handshakes, to spare connected clients. On a quiet machine a reader in a process of its own, during the first five seconds
of a flood, had a p99 of 5 to 13 ms and a slowest read of 16 to 32 ms at the full rates. At half it had 4 to 7 ms and 21 to 25 ms. That isn't worth
making every reconnection storm twice as long.

## Results

The server has two cores and the default cache. `go test ./test/security -full -v -run 'TenThousand|Headsets'` repeats these.

| | |
| --- | --- |
| memory's growth under 10,000 attackers, all twelve attacks mixed | 113 to 139 MB |
| the same, for each attack alone | 37 to 175 MB; the worst is a WebSocket that never says hello |
| a connected client's put and get, on a quiet machine | no errors; the median rose from about 2.2 to 2.7 ms, and p99 from 3 to between 8 and 13 ms |
| 2,000 headsets at one server, among 2,000 attackers | all in within 2.6 to 6.2 s |
| 40,000 at one server, 8,000 at a time, among 10,000 attackers, on an overloaded machine | all in within 117 s |

Driftline's 40,000 are 667 for each server.

**The test's first form was wrong.** Its connected client shared a process with the attackers, and its slowest call took 200 to 400 ms while the separate reader saw 32 ms at worst.
On a loaded machine it twice gave its server up and dialled again, which took 3 s and failed the test. No separate reader was running in those two rounds, so that they had the same cause
is an inference. The client now has a process of its own, with the same assertions, and a reviewer agreed to the change. Under those two attacks its slowest call then took 47 ms.
The connected client's figures in the table are from the first form.

**Not measured:** handshakes over real distances. With two round trips of 150 ms, 512 slots would admit about 1,700 clients a second.

## CPU time

A connected client's p99 rose from 3 ms to between 8 and 13. The attackers ran on the same machine, so we first gave the attacked server, the other servers, the client
and the attackers cores of their own. The p99 went from 2.7 to 7.5 ms, and with nothing pinned from 3.7 to 7.0. **So it was the server's doing.** The flood took a third of a core, for
512 failed handshakes a second, the collection that their garbage forced about once a second, and 1,600 connections a second that were accepted and closed.

A lower rate for all handshakes would slow a crowd of headsets as much. But a crowd's handshakes succeed. So each rank of address now has **credit** for 64 handshakes
a second, and a success earns five. That took three more steps.

- **With credit alone, headsets at the attackers' address did worse:** 3 of 2,000 were not in after a minute. Under last in, first out, one attacker who fails and calls again at once is always the newest,
  and takes every turn. Callers of the last 250 ms now go in order of arrival, and only the backlog is newest first.
- That alone left them at 33 s. Most of the queue's arrivals never finished their ClientHello. A connection is now queued only when its first TLS record is whole.
- All 10,000 were closed after 20 s together, and came back together. Silent connections are now closed at 16 a second, and queued ones at one.
  With 16 for both, those that came back cost a newcomer one attempt in four, and one run of the flood test took 28 s longer than the rest.

The three ports also share one rate of accepts now, where each had its own.

These are from a quiet machine, with two cores for the attacked server. `go test ./test/security -run Measure -full -measure 0-1/2-5/6-7/8-31` repeats them.
Latencies are of a put and a get, in ms. Each cell is the range over its runs.

| | before, 4 runs | with credit, 6 runs |
| --- | --- | --- |
| calm: p99 | 2.7 to 4.6 | 2.9 to 4.6 |
| steady flood: p99 | 7.5 to 10.1 | 4.0 to 8.2 |
| the same: cores beyond calm | 0.30 to 0.43 | 0.23 to 0.32 |
| the flood's first 4 s: p99 | 9 to 18 | 10 to 22 |
| 2,000 headsets from their own addresses are all in, with or without the flood | 1.1 to 1.3 s | 1.0 to 1.3 s |
| 10 from the attackers' address | 7 ms to **23 s** | 7 to 23 ms |
| 2,000 from there | **48 s** (1 run) | 1.1 to 1.4 s (4 runs) |

Those runs were before the shared rate of accepts and the slower timeouts. The final code alternated with the old on a slower machine, three runs each:

| | before | now |
| --- | --- | --- |
| calm: p99 | 6.4, 5.2, 5.7 | 6.0, 5.7, 4.9 |
| steady flood: p99 | 11.0, 10.4, 11.3 | 9.2, 9.8, 8.7 |
| the same: cores beyond calm | 0.52, 0.46, 0.53 | 0.33, 0.36, 0.35 |
| the flood's first 4 s: p99 | 35, 16, 20 | 29, 35, 22 |
| 2,000 headsets from their own addresses, during the flood | 1.2, 1.2, 1.2 s | 1.1, 1.5, 1.2 s |
| 2,000 from the attackers' address | not run | 2.2, 2.6, 6.4 s |

Memory grew by 53 to 155 MB. Of 260 single newcomers at the attackers' address, under three of the attacks, 16 needed a second attempt and none a third.

**Not met: the client still notices.** In the steady flood most of the remaining CPU goes to one of the twelve attacks, which is closed for sending too much and calls again.
Without it the flood took 0.07 cores on a busy machine, and with it 0.22. An accept must be paid for before the caller's address is known, and a lower rate of accepts
would leave every honest caller behind the attackers in the kernel's queue. A flood's first seconds look just like a crowd, and cost what a crowd does.

**What failed:** taking a crowd's connections and bytes in batches, 5 ms apart (`1aa37eb`). It saved nothing, at 0.41 to 0.43 cores either way, probably because Go's own poller still wakes for every
packet.

**The price.** Attackers who send whole ClientHellos and call again without waiting to be closed leave a caller of their own rank about one chance in eight for each attempt.
Before, the chance was 512 divided by their calls a second, which is better below 4,000 calls.
