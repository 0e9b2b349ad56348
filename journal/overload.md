# Overload

**The problem.** The first server had only fixed bounds: 50,000 calls, 64 MB queued for the disk. Three servers on
two cores each carried 38,800 small operations a second. Offered three times that, they answered 3,700 a second,
left 110,000 writes unknown, and were still failing 10 s after it ended. The queue was longer than the deadline,
so nearly all the work was done for callers who had gone. But a failure counts as infinitely slow, so a cure that
refuses during a 300 ms stall would cost more p99 than overload ever does.

**Options.** The first two were only reasoned about.

- *Local signals*: scheduler delay, disk backlog, link backlog. One for each resource, and none sees a slow peer.
- *Latency against a learnt baseline.* A path that gets 500 ms longer looks just like a queue, and shedding doesn't cure it.
- *Little's law*, chosen (`core/admission`). Refuse when more is under way than was answered in a recent second, and
  answers are slow too. That bounds the wait whatever the bottleneck, with no capacity to configure. The second condition
  keeps operations that are stuck on a lost shard from shutting out the rest. Reads and writes have a gate each, at the
  client's server and at the one that it relays to. The price: under overload, answers take a second or more.

**Figures**, from `TestThreeTimesCapacityIsRefusedAndThenForgotten`, 20 s at three times capacity, one run each.
The machine was shared, and for the last two rows half of its processor time was being withheld.

| 1 KB, 85% reads | capacity | goodput | unavailable | unknown | afterwards |
| --- | --- | --- | --- | --- | --- |
| fixed bounds | 38,775 | 3,665 | 707,173 | 109,908 | not recovered in 10 s |
| gates | 36,847 | 31,429 | 1,364,881 | 24 | recovered in 3 s |
| the first finished gate, but peers' events first | 8,353 | 8,126 | 97,924 | 16,648 | not recovered in 5 s |
| the first finished gate | 8,372 | 6,526 | 205,676 | 3,481 | recovered in 4 s |

The last row misses the test's limit of 1% unknown; for the cure, see [the line](#a-line-outside-the-gate).
With 64 KB writes the disk is the limit: goodput stayed at or above measured capacity, and the share of unknown went
from under 0.1% on the better runs to 1.3% and 7% on starved ones.

**What failed on the way.**

- *A limit of exactly one second's work* refused 1,046 and 3,775 operations in `TestHiccupsAtHighLoadRefuseNothing`: the
  scramble after a stall lowers the measured pace just as the pile is highest. Twice as much for the first 3 s made the
  onset of a real overload too slow. Half as much again came next, and that test then passed. But that refused 1,210 in
  a modelled stall of 1.5 s, so a pile-up that begins with silence, as an overload doesn't, got twice as much.
- *The pace was updated only by answers.* A starved server whose every operation timed out kept its old limit, refilled it,
  and answered nothing for 20 s. Timeouts now lower the limit.
- *Letting peers' events go before clients'* seemed the obvious cure for that too. It is the third row: what was admitted
  finished quickly, so the gates stayed open, and the queue moved to the clients' sockets. Servers refused 17,000 operations
  instead of 242,000. Some of the queue is still there, and seeing it would take a request's arrival time.
- *Memory.* With a full default cache, 64 KB writes took a server to 2.7 GB: 256 MB queued for the disk, as much again in the
  commit, and garbage. A smaller queue gave 2.2 GB, and a soft limit on the heap 1.7 to 1.85 GB.
- *Stuck readers* held up to 1.8 GB in the kernel, which no budget counted, and filling it took other clients' p99 to 0.9 and
  1.8 s. With `TCP_NOTSENT_LOWAT` it was under 0.5 GB and 0.3 s.

With a 768 MB cache, a full server peaked at 1,925 to 2,187 MB under overload, against a limit of 2,048. The default is now 600 MB.
The published speed figures were taken with 768.

## A line outside the gate

**The problem.** Large writes still failed the test, with 1.0 to 1.3% of failures *unknown*, and hiccups had 27 to 416 refusals. One
number, how much is let in, had to be high for a stall and low for an overload.

**Where the 4 s went.** Each server logged its queues twice a second. A gate held up to 1,970 writes, where about 650 were done in a second:

- A busy disk answers everything in one burst, so "the most answered in a recent second" was just what had been let in.
- The silence before each burst looked like a stall, which doubled that. The next burst was then larger still.
- The pile overflowed the links (32 MB) and the disks' queues (120 MB). One server dropped 17,000 frames in 20 s, and what was dropped had to be sent again.

So no one queue held the time. Commits of over 100 MB took 0.5 to 3.5 s, and a write waits for two disks in turn.

**The change.** The gate lets in one second's work and never more, so the extra half and the rule for stalls are gone. The excess waits
outside for up to 1.25 s, where it costs only memory and can still be refused. A wait that long shows an overload, and from then on the
excess is refused at once. Peers that report their disks' backlog were not needed.

| 64 KB writes, small cache, one run each | goodput | p50, p99 in ms | unavailable | unknown |
| --- | --- | --- | --- | --- |
| before | 3,110 | 580, 4,151 | 85,213 | 862 |
| a line for the first 3 s of each pile-up | 2,729 | 617, 3,651 | 92,206 | 48 |
| no line while shedding; a fading pace, and 0.75 s of it | 3,523 | 172, 2,226 | 81,320 | 0 |
| as now: 1 s of it, and slow answers count for less | 3,588 | 201, 2,028 | 83,243 | 3 |

- The second row's line opened again after every burst, as each looked like the end of the pile-up.
- The third row's gate was slow to open on a long path. In the model, going from idle to 3,000 a second at 500 ms refused 8,950; now none.
- *Wrong guess:* that a fading pace could not be fooled by bursts. `TestBurstsOfAnswersAreNotTakenForAPace`, written to show that, had 17,114 under
  way for 2,000 a second. So an answer that took three seconds now counts for a third.

**Three full runs of each test**, on 16 cores and the disk of a shared machine, as other changes landed (`e025c54` to `bf352c1`). No other runs were made of this code.

| three times capacity | capacity | times offered | unknown, of failures | p99 in s | peak MB |
| --- | --- | --- | --- | --- | --- |
| large writes, small cache | 2,605; 2,457; 2,098 | 3.0; 3.0; 3.0 | 3 of 83,246; 0 of 75,794; 2 of 64,824 | 2.0; 2.4; 2.2 | 724; 749; 815 |
| large writes, full cache | 2,489; 2,472; 2,327 | 3.0; 3.0; 3.0 | 1 of 76,825; 7 of 76,629; 2 of 70,966 | 2.4; 2.3; 2.9 | 1,673; 1,677; 1,723 |
| small reads | 48,589; 53,277; 48,341 | 2.9; 2.7; **2.0** | 1, 6 and 1, of 1.3 to 1.6 million | 3.1; 3.3; 3.4 | 554; 582; 554 |

**The third run failed on small reads,** as its generator offered under 2.5 times capacity. The servers met every other limit in it.
The hiccup test passed all three times, with no refusal and no failure in any mix.

The excess is no longer refused at once, and CPU has a tighter bound of its own: see [busy-servers](busy-servers.md). A stall's queue may now [wait longer](busy-servers.md#slack-for-a-stall).

## After the event loop

Cheaper servers raised the test's load by half or more, and two of its three mixes failed. Every figure here is one run on a shared machine.

**The generator could not offer small reads.** It reached 1.5 and 1.7 times capacity, on 8 and 10 cores that included the servers'.

- 96% of all waiting for locks was for the history recorder's one mutex. The recorder now has 64.
- One goroutine started every operation. Now one starts each 10,000 a second of the same schedule.
- Those two changes were not enough. Asked for 300,000 a second on 32 cores, the generator offered 200,000, and 109,546 writes were unknown. After each
  collection it put tens of thousands of goroutines in Go's run queue, and the likely effect is that clients' readers waited there and took their servers for silent.
  With a yield after every 32 operations, it offered 280,000 on about 16 cores, and 46 were unknown.

**Large writes waited where nothing could refuse them.** A turn read 128 KB from a client, which is two writes, so the excess stayed in sockets until its deadline.
Once that was cured, a turn could still start more bytes than a peer's turn reads, and links overflowed. All rows were offered 19,500 a second.

| 64 KB writes, few objects | goodput | unavailable | unknown | frames dropped |
| --- | --- | --- | --- | --- |
| before | 8,653 | 150,108 | 60,580 | |
| up to 8 reads of a client in a turn | 10,247 | 178,779 | 2,328 | 7,347 |
| up to 32 reads | 10,580 | 169,759 | 2,068 | 9,070 |
| as now: 8 reads, and a turn starts 2 MB of writes, not 5 | 10,103 | 179,494 | 621 | 1,834 |

Most refusals now come from the frontend's memory budget, so `theseus_refused_total` counts those too, for native clients.

| the whole test, on 32 cores | capacity | times offered | goodput | unknown, of failures | peak MB |
| --- | --- | --- | --- | --- | --- |
| large writes, few objects | 6,545 | 3.0 | 9,272 | 528 of 201,451 | 1,159 |
| large writes, many objects | 6,776 | 3.0 | 9,275 | 432 of 215,057 | 1,166 |
| small reads | 73,142 | 3.0 | 69,767 | 0 of 2,953,381 | 282 |

## While servers are replaced

[The log](../results/surges.md#overload-while-servers-are-replaced) has every run.

**A drain missed its notice.** The scheduler of background work ran 256 KB in each turn of the loop, whatever the deadline needed. An overloaded loop has few turns, so at 50 ms a turn that was 5 MB a second.
A turn that is late now runs 256 KB for each 2 ms of its lateness (`336ff90`), if the rate allows. On a quarter fleet the slower drain went from over 30 s to under 20, and on one machine from 28 s to between 8 and 13.
Those bytes now compete with clients sooner. On a slow machine two such runs served about 10,000 a second, where one before the change had served 16,000. We could not tell that from noise.

**Bytes between regions doubled.** To an overloaded server every member seems slow. So it relayed to other regions and hedged its reads there, and the values came back across.
A server whose requests wait for its own processors now keeps to its region, and pays for no hedge (`2f22c6a`). That took 9.1 kB an operation to 6.4 on one machine, and 5.1 to 4.6 on the quarter fleet, in one pair each.
Stopping only the hedges gave 8.1 and 8.6, against 9.9. Neither change has been shown to raise goodput.

**Not met: 90% of capacity.** At about 1.6 times capacity, at most 78% of it was served. The processors were full, and work between servers fell in step with goodput, so the rest went on requests that were refused.
Each of those is still read, decrypted and answered, and a write is hashed too. We estimate a refusal at a quarter of an operation, and 90% would need an eighth.
Runs that served less also had more clients that moved, and a move repeats the calls under way. Throttling in the clients would make a refusal free, but only [large writes](#large-writes-that-cost-too-much-to-refuse) have it.

## Large writes that cost too much to refuse

**The problem.** The short test failed in two of six runs of CI. Its three servers share one core, and get 64 KB writes at three times capacity.
From a capacity of about 1,700 a second, most runs collapsed: goodput fell under half, and calls still failed 5 s after the burst.

**The cause,** from counts of the client's attempts in three runs, and `perf` in one other:

- A write was read, checked twice, hashed with SHA-256 and copied before the limiter saw it. The hash alone took 16 to 18% of the core. At the onset, fresh pages for the queue took 25% more.
- Pings then took too long, and 50 to 60 alarms went off among 60 clients. They moved, and sent their writes again as in doubt, which needs no budget. Calls that had waited for room or for a move needed none either.
- So up to 7,400 attempts at writes went out in a second, for about 4,200 calls, and as few as 33 succeeded. The rest waited in sockets, where nothing refuses them.

No one commit is shown to be the cause. The test offers three times what it measures, so every gain in capacity raised the load, while a refusal cost what it always had.

**The change** has two parts. Neither acts until a limiter has begun to refuse by its old rules, so a burst or a stall is treated as before.

- *The server's ration.* While its loop is 80% busy, it keeps only a quarter of a second's large writes queued, or 4 MB. It skips further large frames as they arrive, and answers `overloaded`.
- *The client's throttle.* For 2 s after that answer, a connection has only about half a second's large writes under way. The rest fail at once, unsent.

Each run had three cores of a busy machine, and three ran side by side. The first three rows are from before `b347c0de` and `da94c336`, which also bear on this.

| | runs | capacity | goodput | unknown | calls made in the second second after, that failed |
| --- | --- | --- | --- | --- | --- |
| before | 3 | 1,717 to 2,009 | 584 to 1,066 | 7,588 to 16,812 | 70 to 187 |
| the ration alone | 3 | 1,643 to 2,049 | 974 to 1,745 | 1,297 to 10,016 | 0 to 236 |
| that, and an overload is declared at 16 MB queued | 3 | 1,954 to 2,328 | 2,105 to 2,939 | 93 to 2,859 | 0 to 207 |
| `7c20c974`, in turn with six of the next row | 6 | 1,652 to 2,257 | 703 to 1,175 | 1,557 to 15,008 | 102 to 173, and one run failed |
| **ration and throttle** | 18 | 1,915 to 2,638 | 2,593 to 3,352 | 0 to 97 | 0 |
| both, with two copies on each three cores | 12 | 634 to 1,019 | 214 to 1,238 | 19 to 2,545 | 0 to 74, and no run failed |
| both, offered 10,200 a second whatever the capacity | 6 | | 1,860 to 3,390 | 657 to 3,066 | 0 |
| that, and an overload is declared at 32 MB queued | 6 | | 3,353 to 4,499 | 0 to 1,056 | 0 |

The last two rows, and three more runs of the bold one with 42 to 760 unknown, came before the throttle learnt to ignore a server that is sending its clients away.

The full tests passed for both mixes of large writes, with 0 and 2 unknown, and so did those of hiccups and uneven disks. On nine cores, the generator of small reads offered only 1.1 times capacity, so that mix failed for want of a refusal.

- **On a shared core goodput can still fall to a quarter of capacity.** That was not traced.
- **The ration alone is not enough.** Cheaper refusals brought more retries. HTTP and Redis have neither.
- **The TypeScript and C# clients got the throttle later,** with the same constants. Scripted servers and a scripted clock test it. We have not overloaded real servers from those two.
- *To declare an overload early* does better still, as the onset is where writes become unknown. It is not kept: it would refuse a single burst of 40 MB that a server can finish in half a second. It needs a sign that the queue is still growing.
- *Not tried:* the throttle alone, and hashing a write only once it is admitted. A throttle on every refusal was rejected, since a lost shard's refusals look the same, and would then fail calls to healthy shards.
- The ration is for the whole server, since a frame's header has no name. So a server that is short of CPU may refuse one space's large writes for another's overload.

## Still open

- Links still drop some frames in an overload of large writes, as the limiter admits more bytes than a link queues.
- At the onset of an overload, those who waited in line and then got in take up to 3.9 s.
- On two cores that a busy loop began to share after capacity had been measured, the short form of the test left 108 of 8,966 failures *unknown* (1.2%) in one run, and none in another.
  The aim is under 1%. Answers then took nearly as long as the 5 s deadline. Without the busy loop, three runs had at most 0.2%.
- Outside the stretches that the tests judge, the full-cache mix had 0 to 20 unknown writes a run, and in three runs of six 3,900 to 10,300 refusals.
  They probably come while capacity is measured, when 1,200 callers saturate the disk. They were not traced.
- A path of over 600 ms is nearly a window long, so a gate opens slowly on it. In the model, going from idle to 10,000 a second at 620 ms
  refuses 23,000, where the old gate refused 5,000. Up to 500 ms it refuses none, where the old one refused up to 2,900.
- A Go client whose process is starved of CPU may take healthy servers for silent. We infer that from the test's generator: once it yielded, unknown writes fell from 109,546 to 46.
