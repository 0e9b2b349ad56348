# The brief's own size, and ten times its fleet

**The questions, which one machine can't answer.** Thirty-two cores carry 15% of Driftline's load on one disk, and about 120 servers.

1. Do sixty servers with disks of their own carry 300,000 calls a second for ten minutes, through replacements and deaths, with no failed call or missed notice? [Earlier runs](../where-the-time-goes.md) failed at starved load machines, so these have more.
2. How far is calm p99 from the skeleton's on the same machines?
3. What does the move of 100 GB do to p99?
4. Do 600 servers keep their majorities under churn, and is a server's upkeep within 1.5 times that among 60?

Sixty server machines, a spare in each region and 36 load machines are the fewest that carry the load. Short runs come first, to find what needs fixing before the long ones.

**The answers.** These machines can't carry the full load, even with the skeleton. At just over half of it, ten minutes of Driftline and the move of 107 GB lost nothing, and two regions of three failed no call.
The third failed 1.7 and 6.3% of its calls, nearly all from one load machine in each run, which lost half of its CPU. With [two more fixes](#again-with-a-client-that-doesnt-feed-its-own-stall), no call failed. 600 servers failed no call, at 1.6 times the upkeep. [The current figures](../../results/sixty-machines.md) are on their own page.

## Method

There were 63 virtual machines of six cores for servers, and 36 of eight for load. Their network runs in user space on those cores, with a least round trip of 2 ms.
The servers had TLS and `--server-cores 2`, and emulated the round trips. Each machine was warmed, and logged `/proc/stat`. *Stolen* is the share of a run that the hosts took from the server machines.
Each build began with empty disks and a preload, and had 15 s of warm-up. The histories were checked for the hot objects and one in twenty of the rest.

## Full load is more than these machines carry

**The skeleton collapses here too,** so these runs can't judge a store. They show that overload costs no right answer: every history was atomic, and no write was lost.

| build | s | p50, ms | p99, ms | failed | notices kept | µs a call | stolen: median, most |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `64cf5cc6` | 120 | 233 | 3,129 | 0.6% | 5 of 8 | 265 | about 14%, 59% |
| `423a2fdf` | 40 | 212 | 18,874 | 1.0% | 1 of 3 | 251 | 11%, 52% |
| `64cf5cc6` | 40 | 164 | failed | 1.5% | 2 of 3 | 263 | 7%, 41% |
| the skeleton, calm | 30 | 128 to 141 | 1,626 to 19,071 | 10% unanswered | | 126 | a sixth on average |

- In both runs of 40 s one load machine stalled, for up to 17 and 60 s, and most failures were in its region. The second voted out one running server.
- In the first run a third of the servers called themselves sick at some time, and clients opened 2,022 connections a second.
- A third of a server's CPU went in system calls, most of it in writes to sockets.
- **What is ours:** under overload a drain misses its notice, in both builds.

We had guessed that larger load machines would be enough. But the hosts took more as the cluster grew, and from idle machines almost nothing.

## 600 servers, the first try

Ten servers shared each of sixty machines, at `64cf5cc6`. The cluster formed, but **no loaded run resulted.**

- `init` came 9 s after the servers started, and gave up after 90 s with over 300 ids in one line.
- Every load machine makes the workload's six spaces, and 27 of 36 gave up when that ended as unknown. The other nine wrote only 400 to 2,500 objects a second each.
- Nearly idle, a server took 0.2 to 0.3 cores and 170 MB. Two fifths of that CPU was the cluster clock, which voted again for every pong.
- A rehearsal on one machine found that `bench merge` refused any run whose cluster had chosen its own data regions. That is fixed.

## 600 servers, again

This was `a08460f6`, with [the cheaper upkeep](../upkeep.md), five copies and a home in each of six regions. Ten servers shared each of sixty machines of six cores, and twelve of four cores made the load.
The fleet and its churn were those of `tenfold.json`: a replacement every 1.5 s and a silent death every 30. **The load was a fiftieth of the file's, with 600,000 objects and 12,000 clients.**

| run | calls a second | failed | notices kept | cores a server | MB a server |
| --- | --- | --- | --- | --- | --- |
| 600 servers, 90 s, with a burst | 20,000, and 50,000 for 20 s | 0 of 2.4 million | 57 of 57 | 0.22 | 158 |
| 600 servers, 45 s, for upkeep | 1,200 | 0 | 27 of 27 | 0.18 | 157 |
| 60 servers on six of those machines, with a tenth of the churn | 120 | 0 | 3 of 3 | 0.11 | 107 |

- The first history was atomic, and every object was read back. No running server was voted out, and votes were restored within 2.1 s of each of three deaths. The other two runs read nothing back, so they have no verdict.
- **Upkeep is 1.6 times that among 60, where the aim is 1.5.** Planning and surveys are under a tenth of it, and system calls a quarter. A machine of ten servers held 12,000 connections.
- At home p50 was 20 ms for reads and 34 for writes, and p99 160 and 220. On one quiet machine [120 servers have a p99 of 6 to 12](../../results/upkeep.md). Hosts took 12% from the median machine, and 46% from the worst.
- 92 servers were evicted at some time, often most of one machine's ten together.
- **The first preload failed.** It began as soon as `init` had returned, wrote about 400 objects a second from each machine, and ended when a write timed out. The run after it is void, as a third of its calls failed, probably for objects that had never been written.
  Six minutes later the same preload wrote 3,000 a second. A cluster's first calls must dial and secure most of its links, which is the likely cause. It was not traced.
- `bench merge` needs two minutes for 600 servers' records, whatever the number of calls.

## Just over half the load

The method was that of [the results](../../results/sixty-machines.md). *New* is `7c20c974`, and *old* is the servers and client of `423a2fdf` under the new generator. Each ran once, in this order, and hosts took 4 to 7% of the median server's machine.

| run | s | p50 | p99 | worst 5 s | failed calls | notices kept | µs a call |
| --- | --- | --- | --- | --- | --- | --- | --- |
| new, calm | 40 | 85 / 84 / 114 | 264 / 272 / 245 | 424 / 406 / 322 | 0 | | 340 |
| **new, 40 replacements and 5 deaths** | 600 | 77 / 77 / 110 | 210 / 209 / failed | 1,024 / 533 / failed | 0 / 0 / **537,658** | **39 of 40** | 327 |
| old, calm | 40 | 87 / 82 / 122 | 234 / 483 / 303 | 299 / 766 / 434 | 0 | | 337 |
| old, 6 replacements and a death | 90 | 86 / 86 / 121 | 248 / 322 / 291 | 490 / 836 / 449 | 0 | 6 of 6 | 331 |
| the skeleton, calm | 40 | 75 / 71 / 107 | 543 / 563 / 612 | 965 / 1,006 / 838 | 0 | | 169 |
| **new, all sixty replaced, 107 GB** | 420 | 74 / 74 / 109 | 177 / 180 / failed | 301 / 778 / failed | 0 / 0 / **1,418,810** | 60 of 60 | 344 |

- **Every failed call came from a stalled load machine,** two in each run, which lost up to two thirds of its time to its host. One of each pair had over 99% of them. They are 0.6 and 2.1% of all calls.
  Without the worse machine's clients, p99 from c was 222 over the ten minutes.
- In the move, the worst 5 s were 2.1 times the p99 before it from a, and **6.0 times from b.** The limit is 3.
- Votes were restored within 2.0 s of each death, and copies within 14 s.
- The skeleton never goes round a starved server, which probably explains its p99.
- The old build's second run lacks the records of two server machines, whose servers didn't answer as it began.

This is what those runs left open.

- **Stalled load machines.** Every failure came from one of four load machines, each of which plays about 1,650 clients. One lost 52 to 65% of its time to its host for over two minutes, and its generator fell 34 s behind. Another lost 41 to 64% for four, and fell a minute behind.
  In those spells their clients timed out and dialled again. Whether that dialling deepens such a stall is not known. Stolen time also grows with what a machine asks for, so it may be an effect as well as a cause.
  All four were in region c, and two other machines lost 48 and 51% for 20 s and failed nothing. We have no explanation for the region. The old build had such a stall too, at full load and in region b.
- **A call's CPU didn't fall here.** It was 340 µs against the old build's 337, though [the same changes](../wake-ups.md) save 16% on one machine with data in memory. The skeleton's was 169, three fifths of it in the kernel, and 60 to 71 on loopback.
- **Servers that send their clients away** did so 103 times in the logs of the ten minutes, and 22 times one called itself sick. The new build's clients opened 415 connections a second when calm, against 111, and its servers copied 7.2 GB against 4.1.
  Its calm p99 was lower in two regions and higher in one. One pair of runs can't say whether that change pays.
- **One drain of forty missed its notice,** and the others took 14 to 24 s, where the old build's six took 12 to 17. It was not traced.
- **The move copied 107 GB, and only 2 of them between regions.** Twenty drains at once took 74 to 84 s of their 120.
- Merged without the stalled machine's record, the run has reads of values that nobody wrote, as it should. That merge gave only the p99 of the other clients. The verdicts are from whole merges.

## Again, with a client that doesn't feed its own stall

**The questions.** On one machine, a process of many clients kept itself starved by dialling, and an overloaded server starved its own drain. Both are fixed there.
Were they the causes of the failed calls and the missed notice above? Only real hosts that take a machine's time can say. The machines, the load and the events are as before, so that the runs can be compared.

**The answers.** No call failed, of 240 million in four runs. Load machines still lost up to a third of a run to their hosts, and one lost 57% for seven seconds. Its generator fell 1.2 s behind, and caught up.
That fits the client's fix, but doesn't prove it: no machine lost half of its time for minutes, as two had before. One notice of forty was missed again, for another reason than we had guessed.

- **The missed notice.** The leaver's replacement was itself given notice 15 s after it had joined, with two fifths of the data still to come. The next newcomer had both servers' data to take, and took hardly any in its first 5 s.
  The leaver was killed with under 17 shards. They had stand-ins 0.2 s later, and all their copies in 3.2 s.
- **The first move was set up wrongly, and found a bug.** It reused the servers of the ten minutes, which had been told that their notice was 30 s, and not the file's 120.
  So after 21 s they gave their remaining seats to stand-ins, and [one newcomer got nearly all of them](../bugs/stand-ins-pile-on-first-newcomer.md). Our first guess was a fault in the plan, and our second the order in which stand-ins are ranked. The plot of shards that were short of a copy gave it away.
- **A run of `423a2fdf` is void.** Its machines worked out two different starting times, and `bench merge` refused the records. It was not repeated, so the old build has no figure on these machines.
- Calm clients opened 152 connections a second, against 415 before and `423a2fdf`'s 111. Nothing that we changed was aimed at that, so the hosts may explain it. They may also explain a call's CPU, as the skeleton's fell by as much: a sixth.
- The skeleton's calm p99 was a quarter of what it was in the earlier runs. Figures from these machines can be compared only within one series.
