# From one machine to sixty

The figures are in [journal/runs/sixty-servers.md](runs/sixty-servers.md). This is what each step showed.

## Six servers

At a light load every region's p99 was within 7 ms of its floor. At Driftline's rate the *median* was 30 to 45 ms above it,
with the server using 0.85 of its two cores. We guessed wrong twice.

| guess | test | p99, ms | |
| --- | --- | --- | --- |
| | as found | 458, 327 | |
| BBR paces bursty senders | cubic instead | 182; 433 with a trace running | kept, as a setting of the machine, though the runs are too noisy to prove it |
| blocking reads and syncs hold both of Go's processors | GOMAXPROCS 4, and 8 | 1167, 386 | no |
| the machine is out of CPU | an execution trace | | yes |

The trace had 200 goroutines waiting to run on average, and the whole process stopping for 5 to 17 ms **exactly every 100 ms**.
That is a CPU quota. Inside, a three-core machine looked two-thirds busy; the host's work for its network and disk was the rest,
and it counts. With 15 servers at 5,000 operations a second each, the median was 87 ms on three-core machines and 54 on five-core
ones, the server confined to two cores on both. The trace also showed callers queueing on the node's lock and each answer
waiting for a goroutine to write it, which led to the combining queue and to writes that don't wait.

Copying at a fixed rate failed outright here: see [pacing](pacing.md).

The load generator dialled 32 clients at a time, and with seeds a region away it was late for its own start. It dials 256.

## Fifteen

Every server works out the whole cluster's plan when a view changes, up to five times a second, and serves nobody meanwhile.
With 60 servers that takes 4 to 8 ms (on a busy machine), or 2 to 4% of the time on all of them during any drain, which is more than
a p99 can absorb. A server with no part in the moves now plans once a second. We found this by arithmetic, and didn't measure the gain.

## Thirty and sixty

At 5,000 operations a second a server, the median was 53 ms with 15 servers, 77 with 30 and 83 with 60, at the same 0.9 cores. The quota was no longer the cause:
the trace has no regular pauses. An idle echo accounts for about 13 ms, over an operation's three trips. The server's threads waited for a core 4.9 s for every 3.7 s
that they ran, because the machine's network and disk use the same cores; pinning one server to other cores for a few seconds changed nothing clear.
At half the rate the median is 53 ms again.

What would help most is not relaying: 19 requests in 20 cross the region's network twice, which nearly doubles the bytes that a server sends. We didn't try it.

The rest of what full size showed was about [pacing](pacing.md).

## Sixty again

That first round ended with a calm p99 of 169 to 215 ms, 4 notices of 20 missed, and repairs of 19 to 26 s. Four changes followed: [syncs that give up their processor, and less for the
collector to do](collector.md), [packs](packs.md), and [spare connections](spare-connections.md). Each was measured on six servers, and only all together on sixty, on other machines:
p99 123 to 134, no notice missed, repairs of 10 to 19 s.

### The rate a server at sixty

It is 62% of that at fifteen, against 85%. The server uses the same CPU at both sizes, so the limit is the tunnel, which costs by the packet. Two attempts to send fewer, at 450,000 operations a second, 14 s each:

| | p50 | p99 of all | cores of the machine |
| --- | --- | --- | --- |
| as it is | 76 / 74 / 108 | 221 | 2.63 |
| relayed requests and their answers on one connection, so that each carries the other's acknowledgement | 74 / 76 / 109 | 278 | 2.61 |
| writes to peers gathered for 1 ms | 71 / 71 / 107 | 242 | 2.63 |

Neither is outside the noise (an earlier run as it is gave 314), and neither was kept. A link to one of 19 neighbours carries a message every 2 or 3 ms, so there is little to gather.
What would work is not relaying, which needs a client with a connection to every server of its region.
