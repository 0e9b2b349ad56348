# A busy server must not collapse

**The problem.** `driftline-five.json` at full size failed 719,075 operations, and three servers at 80,000 a second collapsed in four runs of six.
One cause was [placement](balance.md), which gave some servers twice the work of others. This page is about the rest: why a little too much work became far too much.
[The log](runs/busy-servers.md) has every run. [overload](overload.md) has the limiter that these changes build on.

## What we found

We reproduced it with six servers, five copies, TLS and places, and a burst of 2.2 to 2.6 times the rate for five or six seconds.

1. **New requests crowded out the work that had begun.** The limiter lets in a second's work. When CPU is the limit, that work waits in Go's scheduler and in sockets, and so does everything else.
   Peers' values lay unread, 1 to 3 MB on a link. A write waits there half a dozen times and a read twice, so nearly all failures were writes. Pings waited too.
2. **Lateness doubled the work.** An operation that was overdue asked every member, and a write sent its value again. Bytes between regions rose from 1.11 times two copies to between 1.6 and 7.3.
3. **Clients left a server that was only busy.** Three slow refusals in a row made a client move. In one run that rule fired 53,865 times, and the silence of a server 1,730 times.
   Handshakes were 11% of a collapsed server's CPU. A client that has left avoids the server for 8 to 10 s and then returns, which may be why the bursts at full size came about 12.5 s apart.
4. **Shedding was all or nothing.** Once one request had waited 1.25 s, everything was refused until the queue had emptied. That used up clients' retry budgets.
5. **Finished reads were refused.** Waiting requests filled the frontend's memory budget, so a read was carried out and then had no room for its value.
6. **The store's rate depended on its number of system calls.** A slow call loses its processor, and getting one back took 8 to 19 ms. Pebble makes a call for each 32 KB of log,
   and a blocking `sync_file_range` for each 512 KB of a flush. At 15 ms each that is 34 MB a second, where a server writes 50. We reasoned this from a trace, and did not time its cure alone.
7. **Nobody avoided a slow server.** It answered pings, so it stayed in its peers' nearest quorums and kept its clients.

*Wrong guesses.* The 930 connections a second at full size were mostly not a storm: 40,000 headsets that each walk once a minute make up to 670. And the bursts did not follow the replacements.

## What was built

| change | where | commit |
| --- | --- | --- |
| Resends have a budget of one operation in twenty. One that proves useful is refunded, so hedging around a dead member stays free | `register/hedge.go` | `52b22d5` |
| A server starts about 50 ms of new work, and then serves every socket that is ready before it starts more. The excess waits in the admission queue | `admission/cycle.go`, `socket/marker_linux.go` | `4eec156` |
| The log and the files of values are written in few, large calls | `store/gather.go` | `d64ae5d` |
| A slow failure counts against a server only if no other call succeeded meanwhile. Only requests that have waited too long are refused, and each refusal shortens that wait | the three clients, `admission/limiter.go` | `685fd28` |
| A read's value has room that new requests don't | `frontend/budget.go` | `663d562` |
| Replies report the sender's queue, and relays prefer a shorter one. A holder that is behind its neighbours sends some residents to relays | `node/queueing.go`, `native/relief.go` | `7245021` |
| Heartbeats report slow syncs, and coordinators leave that member out of their nearest quorum | the same | `1afe423` |

**Steps that were not enough alone.** These are single runs on a busy machine.

- The resend budget alone cut the bytes from 1.63 to 1.33, and failed as many operations as before.
- With cycles but the old client rule, one run recovered and another did not: clients opened 970 connections a second.
- Without the last two rows, a server that had lost about half of its CPU refused 2,000 requests a second for a minute, while most of its neighbours refused none.
- Without the last row, a server with half of its CPU sent nine in ten of its clients away. But its syncs took 1 to 2 s, and its *peers* refused writes, because their offers went through it.

**Not built.**

- *Timeouts that follow the measured latency,* instead of a budget. With one slow member, hedged operations raise that latency, which delays the next hedges further.
- *A controller on the scheduler's delay.* A cycle needs no target or gain: it ends when the work that was ready has run.
- *Peers' events first.* That was [tried before](overload.md). It moved the queue into clients' sockets, where nothing can refuse it. A cycle goes on reading them.
- *Trying another member after a refusal.* The report of the queue steers requests away before they are refused.

## What it gave

| | before | after |
| --- | --- | --- |
| six servers, a burst to about twice their capacity: operations failed | 591,127; 247,894; 291,803 | 209,152; 174,977; 115,060 |
| the same: failed in the last 5 s, which began 5 s after the burst | 155,214; 7,471; 45,627 | 0; 0; 0 |
| the same: bytes between regions, over two copies | 7.32; 2.47; 2.58 | 1.25; 1.25; 1.24 |
| three servers offered 100,000 a second: succeeded a second | 35,420; 21,119; 31,710 | 60,880; 86,128; 47,761 |
| three servers offered 80,000 a second, with every change: failed | 287,350; 128,613; 130,498 | 6,829; 0; 0 |
| 18 machines, and one server loses half of its CPU: failed of 2.3 million | 16,408, with all but the last row | 0 |

The first four rows have the first four changes. On another machine, with all of them, one burst in three still failed 1,203 operations in its last 5 s.

## A test that failed on the way

With all of this, the full form of `TestThreeTimesCapacityIsRefusedAndThenForgotten` left 1.5% and 2.1% of its failures *unknown* in two runs, against a limit of 1%.
Clients had abandoned 5,803 writes because their servers called themselves *impaired*, and the next servers refused the retries. A round trip had recently come to count as late
after 150 ms, while a ping that arrived 125 ms late still counted as prompt. So an equal delay in both directions looked like one server's fault.
The two limits agree again, and a server whose requests are queueing is never impaired. That left 95 abandoned writes, and 0.3% unknown.

Memory had also risen to 1,962 MB of 2,048, since the queue is no longer empty in an overload. It now holds 32 MB then, not 128, and the next run took 1,805 MB.

## At full size

[With five copies](runs/full-size-64e18f3.md#third-series), these changes and [the even placement](balance.md) together cut the failures from 719,075 to 46,547, and the bytes between regions from 1.41 to 1.15 times two copies.
We can't say which change did how much. Missed notices rose from 6 to 15 of 40.

## Looking for the longer tail

Near saturation, `64e18f3` has [a longer tail than `4d7cf3e`](runs/side-by-side.md#against-the-release-before). We suspected the spacing of commits (`d897e2e`) and the cycles (`4eec156`),
and turned off each alone. *No gap* sets `busyCommitGap` to 0 in `store/limits.go`. *No cycles* sets `leastCycle` to `1 << 50` in `admission/cycle.go`.

Three servers were offered 80,000 operations a second, on a 32-core virtual machine that ran nothing else. Each round began with `4d7cf3e`, and the other three builds rotated.
Each build was in its own `$DIR`, as `current`. These are all the runs, after one short warm-up at half the rate. Every run passed its checks.

```sh
compare/run.sh -n 1 -s current -p $DIR -o $DIR/$ROUND -x warmup_s=3 -d 6s -x ops_per_s=80000 mix
```

| build | round | p50 in a / b / c, ms | p99 of all, ms | failed, of about 480,000 | CPU µs/op | generator's p99 lateness, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `4d7cf3e` | 1 | 772 / 817 / 838 | ∞ | 64,912 | 81 | 178 |
| | 2 | 79 / 80 / 113 | 153 | 0 | 62 | 10 |
| | 3 | 89 / 91 / 124 | 175 | 0 | 62 | 9 |
| `64e18f3` | 1 | 4,473 / 3,613 / 4,243 | ∞ | 195,306 | 97 | 3,482 |
| | 2 | 173 / 179 / 198 | 374 | 0 | 67 | 23 |
| | 3 | 1,143 / 1,159 / 1,176 | ∞ | 72,445 | 75 | 838 |
| no gap | 1 | 1,135 / 1,331 / 1,200 | ∞ | 50,957 | 72 | 940 |
| | 2 | 141 / 148 / 177 | 269 | 0 | 67 | 17 |
| | 3 | 133 / 135 / 165 | 216 | 0 | 67 | 50 |
| no cycles | 1 | 144 / 155 / 180 | 275 | 0 | 66 | 78 |
| | 2 | 188 / 204 / 192 | 349 | 0 | 67 | 26 |
| | 3 | 176 / 191 / 195 | 314 | 0 | 66 | 23 |

- **Neither change alone explains the tail.** Both variants beat the unchanged build in every round. But where nothing failed, their p99 was 216 to 349 ms, against `4d7cf3e`'s 153 and 175.
- In those runs every new build used 66 or 67 µs for an operation, against 62. Six cores allow 75 µs at this rate, so the new builds have less slack. That may be the rest of the cause. We did not profile it.
- **The runs don't show what causes a collapse.** `4d7cf3e` collapsed too, and three runs can't tell none in three from one or two. The three collapses of round 1 were the first three runs on the machine.
  In the new builds' collapses the generator was 0.8 to 3.5 s late, and we don't know which side fell behind first.
- This series did not try both changes off together, or Driftline. We changed no code: cycles were built for larger overloads, which these runs don't test.

### We took the gap out, and put it back

The runs so far pointed to the gap between commits, so we removed it and timed that build against `4d7cf3e`, alternately, with 11 s runs. Each cell has the p99 of all operations in ms, and the µs for an operation.

| workload | build | round 1 | round 2 | round 3 |
| --- | --- | --- | --- | --- |
| a tenth of Driftline, calm | `4d7cf3e` | cut off by the round's time limit | 99; 168 | 95; 167 |
| | no gap | 156; 178 | **1,970**; 159 | 102; 170 |
| `handover.json`, calm | `4d7cf3e` | the same | 86; 457 | 86; 442 |
| | no gap | 87; 496 | 86; 474 | 86; 451 |

Nothing failed. **Our guess was wrong: a bad run happens without the gap too,** again with the generator over a second late. Counting the earlier set, one run in six was bad without the gap, and three in six with it.
That is too few to pay 8 to 20% of CPU for, so the gap stays. The generator is late in every bad run, so the Go client is the next thing to profile.

### The collapses began in the load generator

A profile of the generator in a collapse showed 464 MB of goroutines' stacks, and collections of 300 to 720 ms that every goroutine had to help with. Connections went unread meanwhile, so the servers' budget for replies ran out.
But that was the effect. The cause was in the log's first line: the warm-up, due at -3.0 s, had begun at -1.8.

The generator made a ballast of 2 GB after its clock had started. Go leaves an allocation untouched only if all of it lies at addresses that the heap has never used. If it began in a freed page, Go cleared all of it,
which took 1.0 to 1.2 s. The generator then sent that second's load at once, to servers with a tenth to spare, and kept the tens of thousands of workers that this took. Whether it happened was chance.
It happened in two of four runs of the new generator, and those two were the only ones that failed operations. It did not in three runs of `4d7cf3e`'s, which has the same code.
The earlier series' logs were not kept, so we can't confirm that all their collapses had this cause. They fit it: the generator was 0.7 to 3.5 s late in nearly all.

**Servers had the same bug.** Six starts in 100 were clearing the block that asks for huge pages, and had over 700 MB resident after 0.4 s instead of 38. So did three in 50 of `4d7cf3e`.

`ce328c1` makes ballasts in pieces of 8 MB, makes the generator's before the clock starts, and lets idle workers go. After that no run in 64 began late, and no server in 100 began large.

### What is left of the tail

With that fixed in both builds' generators, [this build's p99 is still 20 to 30% longer](runs/busy-servers.md#against-the-release-before-with-the-generator-fixed) near the limit, at 4% less to 7% more CPU.
The machine was shared, and the same build's p99 varied by a factor of two or more, so only large effects could show.

The tail comes in spells of about 300 ms, with the data on a disk or in memory. In execution traces the longest waits for a processor came during Pebble's flushes and compactions, and during collections.
On two cores that are 70% busy, those use up the rest, so a few percent more work probably makes a much longer queue. The profiles show where the new work is. Fewer system calls make up for most of it:

| new cost | share of a server's CPU | what we did |
| --- | --- | --- |
| growing a buffer for each log and each file of values | about 2%, and a seventh of all allocation | They are reused (`fab9de8`) |
| a frame's checksum, which covers its value again | 3%, without TLS only | Kept. It could be derived from the value's own, but a value damaged in memory would then break the whole connection |
| the SHA-256 that binds a write's id to its value | 2 to 3% | Kept. With a weaker hash, a client could store two values under one version |
| the core's own work: vote logs, witnesses, and larger requests and messages | 28 and 32% in two profiles, against 23 and 21% before. It is spread thinly, and runs on one core at a time | One copy of each request is gone (`fab9de8`). The rest is the next thing to try |

*Wrong guesses,* each [measured](runs/busy-servers.md#attempts-on-the-rest-of-the-tail) with no gain that showed above the noise: the cycles, the gap between commits, the growing writes of a flush, all three together,
fixed writes for compactions alone, and pauses between the writes of compactions and flushes. We did not test whether cycles shrink in a spiral after a stall.

## Slack for a stall

`TestHiccupsAtHighLoadRefuseNothing` [once refused 12,144 requests](bugs/earlier.md#hiccups-at-half-of-capacity-caused-refusals) at half of capacity. With small reads, its own stalls of 300 ms kept no request for much over 0.7 s. We could provoke refusals in three ways:
with longer stalls, with a disk that freezes as well, and with busy loops on every core. There were two weaknesses.

1. **Any wait of 1.25 s was taken for an overload,** though callers had 5 s and the queue was about to drain. Each refusal then shortened the wait, so thousands followed the first.
   A stall also moves clients, and leaves one server with up to two thirds of them for 8 s.
2. **A write that has waited often outlasts its lease,** and the client paid for its retry as for a refusal's. With only the first cure, a frozen disk caused no refusal and still failed 530 calls.

| option | outcome |
| --- | --- |
| let every request wait 2.25 s | Not built. A steep overload would be noticed a second later, and its first writes would be left too little time |
| **wait 2.25 s, unless the queue holds more than the server could do in that time at its recent best** (`73082e2`) | Chosen. A stall's queue is short by that measure. At three times capacity the bound is 1.25 s, as before |
| the same, with shedding that always starts from 1.25 s | In the model, an overload of a tenth then refused 8,937 at once. Shedding now starts from the wait that it finds |
| **retry a write's first two lapsed attempts outside the budget** (`ecec2e3`, in all three clients) | Chosen. The server had admitted them, so the limiter already bounds their number |

[In four pairs of runs](runs/busy-servers.md#stalls-at-half-of-capacity) the build before refused 836 to 52,283 requests, and this one refused and failed none. The price is that a mild overload is shed a second later.

## Still open

- **Near its limit, this release has a longer tail than `4d7cf3e`.** On a quiet machine we have since traced the part that shows on a tenth of Driftline to [garbage collection](collector.md#the-longer-tail-is-the-collectors). Closer to the limit p99 is twice as long, and was not traced.
- Stalls of 900 ms, of every server and then every link, still cause refusals at half of capacity. One server had 189 of the 300 clients then.
- **A fleet with no slack still fails operations.** On 18 slow machines whose servers were about 80% busy, a drain and then a death failed 139,000 operations in 15 s, about a tenth of those offered then.
  Each event took a sixth of a region, and the stand-ins were backfilling at their deadline's rate with syncs of 1 to 2 s. A backfill doesn't yet yield to its own server's queue.
- Sending residents away adds hops. Neighbours that have no queue may still have little to spare, and in that run some of them were then overloaded in turn. We did not run it without the relief.
- Only clients that follow a place are sent away. A routing client ejects a slow holder by itself, and the rest stay.
