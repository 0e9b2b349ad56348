# The rest of the tail, with TLS

**The problem.** With TLS and two cores a server, the targets were 120 µs of CPU for an operation, and a p99 of 60 / 60 / 100 ms for a tenth of Driftline on one machine. **Both are missed.**
[cpu](cpu.md) and [collector](collector.md) have the earlier attempts, and [big-move](big-move.md) the worst seconds of a move.

## Where it goes

Twelve five-core machines at 5,000 operations a second each, with 1.7 GB a server, took 237 to 245 µs. The 179 µs that the target started from were measured without TLS, on other machines.
At full size, `4d7cf3e` itself took 250 µs with TLS, in a run with replacements on saturated machines.

| share of a server's profile | |
| --- | --- |
| 22% | system calls on sockets, about four writes and four reads for an operation |
| about 20% | storing writes: the commit, the log and its sync, the flush |
| 18% | the node |
| 12% | reads that miss the cache |
| 11% | TLS, two thirds of it the cipher |
| 5%, 3.5%, 3% | allocation; checksums; Go's scheduler |

No part is large enough to halve the whole. **Wake-ups are not the bottleneck on those machines at this rate,** as we had assumed: the scheduler is 3%. We did not profile a server at half the rate.

In an execution trace the two processors were busy about 80% of the time, so any background work made a queue. A goroutine's wait was 11 ms at p99. The longest queues, of 80 to 100 goroutines,
were in a garbage collection (90 ms, about every 5 s), and the next, of 30 to 40, while a memtable was flushed. Outside the server, each machine's tunnel used 75 to 85% of one core.

## Tried

Each row on the twelve machines is one or two calm runs of 15 to 20 s. Their p99 varied from 178 to 318 ms with no pattern, so only CPU says anything there.

| attempt | result | kept |
| --- | --- | --- |
| Reuse the buffers of relayed reads (`76b019d`), with a standing goroutine for a turn's leftover events | 241 and 236 µs, against 245 and 237. Those runs also paced flushes. It removes what was about 40% of the garbage | yes |
| Gather a busy link's frames for 1 ms (`6203540`); or every link's | 13 to 27% fewer segments received, and 242 and 241 µs against 240. The machine as a whole used *more*: 2.8 cores against 2.65 | no |
| Pause between a flush's writes (`761eace`) | In a trace, the wait at p99 fell from 11 to 6 ms. Clients gained nothing: see below | no |
| S3-FIFO for the cache, preferring small values (`871f909`) | In a model of one server's share, misses fell from 25.8 to 15.7% of reads at Zipf 0.9, from 48 to 29% at 0.7 and from 8.2 to 5.3% at 1.1. Plain S3-FIFO gave 20.5% at 0.9. Not timed by itself | yes |

On one quiet machine, calm `driftline.json --scale 0.1 --secure --server-cores 2`, 15 s, in alternation. That is 8,600 operations a second for each server, which here took 1.7 to 1.9 of its two cores.

| | p99 from a / b / c, ms | µs an operation | the generator late at p99, ms |
| --- | --- | --- | --- |
| `4d7cf3e` | collapsed; 232 / 259 / 249; 327 / 349 / 345 | 186, 197, 203 | 9,994, 72, 188 |
| `871f909` and the features up to it | 107 / 105 / 141; 135 / 135 / 168; 113 / 111 / 150 | 211, 203, 215 | 10, 16, 18 |
| the same with paced flushes | 1,077 / 1,102 / 1,094; 111 / 111 / 150; 316 / 339 / 345 | 205, 216, 207 | 480, 16, 185 |

Memory was at most 1.6 GB there, and 1.7 GB on the twelve machines. In every run with a p99 over 200 ms the generator was late too, so the host may be to blame for those.
The table therefore shows that the tail is no worse than at `4d7cf3e`, and not how much better it is. **CPU is about 7% higher** by the medians. Servers this close to their limit
save CPU by batching whenever they fall behind, so part of that may be the old build's stalls.

So we also ran it at 5,000 operations a second a server: 60,000 objects, a tenth of the hot objects' rates, 10 s.

| | p99 from a / b / c, ms | µs an operation | the generator late at p99, ms |
| --- | --- | --- | --- |
| `4d7cf3e` | collapsed; 60 / 61 / 97; 61 / 61 / 98 | 238, 320, 321 | 6,832, 1.5, 1.8 |
| `3289682` | 60 / 59 / 101; 195 / 197 / 230; 61 / 64 / 101 | 331, 327, 329 | 1.8, 100, 2.1 |

In the sound runs, the new features and these savings together cost about 3% of CPU, and 3 ms of p99 in region c. Both collapses were the first run on a fresh machine, so they don't convict the old build.
On this machine 5,000 operations a second take 1.6 cores and 8,600 take 1.8, so **here the cost is nearly all per wake-up.** It emulates the delays with timers, which add wake-ups of their own. We did not profile it.

## Who owns a value's buffer

| design | |
| --- | --- |
| Count references to every value | A value is shared by links' queues, the store's queue, the cache and open operations. One missed count is a wrong value, and the core would have to count. Not built |
| Keep values outside Go's heap | The same, with crashes. Not built |
| **Lend a relayed read's value for one callback** | Chosen. It is the largest source of garbage, and nobody needs to keep it |

Only a reply's frame comes from the pool, and it goes back at the end of the engine's turn. The router copies the value unless the caller asked to borrow it and the read ends there and then.
The native frontend is the one borrower, and copies if it must queue the answer. A released buffer is poisoned in production too, so a mistake would fail the value's checksum at once.
`TestNobodyIsGivenAReleasedBuffer` fails if either copy is removed.

## What is left

The bytes. A relayed value is decrypted, checked, copied and encrypted once more than a [routed](routing.md) one. A log of our own for values would spare most of the store's third, at the price named in [packs](packs.md).

## Five copies, and one more attempt

Eight servers of 18, with five copies at 4,900 operations a second each, on slow machines (341 µs an operation):

| share of the profile | |
| --- | --- |
| about 25% | storing writes. The largest part, 9%, is the kernel's `write` of new files of values, at about 3 ms for each MB. The log reuses its files, and its writes cost a tenth of that or less |
| 23% | the node |
| 17% | system calls on sockets |
| 9% | reads that miss the cache |
| 8%, 6% | TLS; allocation |

So the largest single item is fresh page cache, which is probably dear because these are virtual machines. Reusing the files of values would need a change in Pebble.

| attempt | result | kept |
| --- | --- | --- |
| Begin a busy store's commits 3 ms apart, and look each peer up once when ranking members (`d897e2e`) | 284, 269 and 293 µs against 300, 299 and 304, at 5,000 a second on one machine. p50 was no higher, and p99 about the same in two runs. In the third the generator was late | yes |
| Write the log in one call for each commit (`d64ae5d`) | Not timed alone. It is meant for [overload](busy-servers.md) | yes |

That is 5%, and the target of 120 µs stays missed. [The log](runs/busy-servers.md) has the runs.
