# A client's own waits

**The problem.** Traces of slow calls showed three waits that no server causes. A hot put of 4 KB waited for its client's last one, which was most of the calm tail.
A client took 300 ms or more to give up a silent server. Its writes then waited out a tag range of 500 ms, even after a reset. [The servers' part](feeling-a-death.md) came later, and no run here has it.

Times are in ms. *Large* runs had 32 cores, TLS and disks in memory, and the builds took turns. No run failed a call, and no checked history had a violation.

## Followers

All of a client's followers shared 4 KiB, or the bytes that it had had answered in the last 250 ms. That measures what the client has sent, and not what its link can carry. And a put of 4 KiB counted as 4,224 bytes.

| option | |
| --- | --- |
| 5 KiB | A prototype took calm p99 from the farthest region from 136 to 123. It fits one size of value |
| 16 KiB | It gave 109, but puts at frame rate then build a backlog on a thin uplink |
| one follower always | Not built. A follower of 16 KB is a second of such a link |
| **the pace of the latest write, up to 16 KiB** | Chosen. A link that carried 4 KB within 80 ms carries 12 KB in 250. A slow link or a busy server gives a slow pace, and so no room |

A write's overhead now counts only once it has been sent, since it is there to bound the number of small ones.

| `cheap.json --calm` with 30,000 objects, large | before | after |
| --- | --- | --- |
| p99 of all calls from c, whose floor is 105 | 158, 157, 157 | **131, 131, 131** |
| p99 of hot writes from c | 227, 228, 228 | 224, 223, 222 |

The second build also had the changes to the watchdog and the range, which do nothing until a server is silent or a write is retried. Fewer hot writes wait, but over 1% still do. We guess that those are behind their own client's read.

**The cost.** If a fast link turns thin, up to 16 KiB more is queued on it, once. More hot writes are sent and fewer merged. In a burst to 81,000 calls a second on six servers, p99 was 144, 140 and 139, against 151, 137 and 130. The servers kept up with it, so that says little about an overload.

## The round trip, and when a silence begins

A ping has three round trips beyond its 200 ms, and the round trip was the hello's, which is long in a crowd. Each client now pings once when a connection is 3 s old.
The Go client counted a silence from its last look, and now counts from the last bytes, as the others do. Both come from [unreleased work](unreleased-work.md), where the ping took the worst 5 s of the dead server's region from 582, 518 and 532 to 469, 467 and 442. We did not measure them alone again.

## Clients that stayed abroad

When a later attempt to connect was answered first, the earlier ones counted as failures, and their servers were avoided for 8 s. In a crowd every hello is slow, so a far server could outrun all the near ones.
They are now avoided only if the winner is in the client's region. A scripted test shows the fault in all three clients. We did not count how many clients of a real crowd it spares.
A hello that takes over a second is still a failure. If the outrun server is really dead, the client tries it once more.

## Built, and not shipped: a short first range and a quicker verdict

[A later design](standing-by.md) has replaced these.
Both are in [`short-waits.patch`](short-waits.patch), for all three clients. They apply once a client has timed eight calls, and not within 15 s of a retry or an alarm.

- **Range.** A first attempt gets twice the time after which a call is overdue, which is 200 ms or more, plus its value at 2 Mbit a second. It is never longer than today's.
- **Verdict.** A ping gets 60 ms and four times the deviation of the client's calls, if that is less than 200.

| `unplugged.json`, large | before | with the range, and the first two changes above |
| --- | --- | --- |
| share of the time that the host took | 0%, 30%, 20% | 0%, 35%, 23% |
| silent death: slowest call of its clients | 952, 866, 979 | 772, 899, 771 |
| of the others | 523, 538, 561 | **631, 739, 641** |
| worst 5 s of its region | 412, 449, 438 | 381, 490, 404 |
| kill: slowest call of its clients | 750, 777, 784 | 641, 760, 559 |
| p99 of the run | 135, 159, 154 | 143, 204, 163 |

Only the first pair is free of stolen time. The next runs had 2% at most, 30,000 objects and one silent death.

| | before | with the verdict too |
| --- | --- | --- |
| slowest call of its clients | 932, 833, 910 | 785, 772, 721 |
| of the others | 526, 527, 498 | **821, 835, 805** |
| worst 5 s of its region | 387, 389, 397 | 344, 281, 330 |
| worst 5 s of all calls | 246, 246, 248 | 272, 240, 246 |
| connections opened a second, in `cheap.json --calm` | 4.3, 4.3, 4.2 | 4.3, 4.3, 4.3 |

We then took them apart with 200 clients and nine servers on three busy cores. Each row has the changes that shipped, but for the last of them.

| | slowest call of its clients | of the others | worst 5 s of its region |
| --- | --- | --- | --- |
| neither | 905, 848, 815 | 1,063, 408, 486 | 590, 410, 350 |
| verdict | 801, 682, 863 | 460, 1,049, 489 | 328, 352, 328 |
| verdict, and a range 200 ms longer than the short one | 817, 821, 806 | 431, 492, 410 | 399, 385, 340 |
| verdict and range | 450, 672, 508 | 543, 636, 479 | 268, 330, 326 |

The two runs with over a second also stalled hot writes from c, so their dead server probably held the hot object. The benchmark's seed doesn't fix that.

**The range moves time from the dead server's clients to the others.** We had thought that a first range need only last until its tag is chosen. But a relay whose coordinator dies makes its own second attempt inside the client's range.
With 200 ms it has no room for that, and the client must retry. We read this in the code, and did not trace it. The next thing to try is a relay that hands such a write back at once.

**The verdict did not misfire on jitter of 30 ms.** But it would give up a server that stalls for 160 to 300 ms, and when all servers stall together, every client would move. We did not run that at high load, nor on a host that steals time, so it stays out.
