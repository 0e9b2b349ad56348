# How fast copying may go beside clients

Two complaints about [the scheduler](background.md) pulled opposite ways. Drains were slower than they needed to be, and repair on a thin link was too fast.
All runs had three cores of a shared machine for the servers and the load together, so only large differences mean anything. "Before" is `c008a149`.

## Drains that paced themselves

**The problem.** Under load, 334 MB took 19.8 s to drain with a notice of 115 s, and 2.8 s with one of 10 s. GKE gives 15 s, whatever the server was told.

**Wrong guess: that a drain aims at half its notice.** That is only its least rate. With even load and no jitter, the old build drained in 4.4, 4.2 and 4.9 s at notices of 115, 30 and 10 s.
A trace of a slow drain, with the link's rules below but the old spare rate, showed the brake at the newcomer. It timed 1 to 16 calls in each adjustment, so one slow call took the mean over the 4% allowed. That cut the rate by 30%, against 15% gained otherwise, and it stayed near its floor.

**What we chose.** Urgent work has a spare rate of its own. It allows 25%, judged over at least 16 calls, and grows by 30%. The usual latency stands still while urgent work waits: in a unit test, the allowance otherwise compounded.
We did not measure these parts apart.

One server is replaced, with a notice of 115 s, under a small `driftline`. The p99 is of all regions, in ms.

| setting | build | drained in, s | p99 of the worst 5 s | p99 of the run |
| --- | --- | --- | --- | --- |
| 6 servers, 30,000 objects, 700 calls a second, 10 ms of jitter | before | 22.6, 7.9 | 150, 148 | 141, 136 |
| | after | 5.4, 4.7 | 239, 156 | 156, 139 |
| 15 servers, 60,000 objects, 1,500 calls a second: short of CPU | before | 11.5, 10.8, 7.3 | 158, 210, 132 | 129, 163, 111 |
| | after | 7.9 (an earlier form), 13.3, 9.4 | 191, 244, 152 | 143, 177, 128 |

So with CPU to spare a drain is faster, and clients may feel it more. **Short of CPU we have shown no gain,** and the tail is perhaps a tenth worse. There the loop's wait is the likely brake, as it should be.

## Repair that filled the link

**The problem.** Six servers have links of 100 Mbit/s and 200 MB each, and one dies. A lost copy is due in 6 s, and a deadline outranked everything. The p99 of its region's reads was over three times calm for 20 s.

Clients' latency can't be the signal: after a death it rises whatever is copied, and only copying brings it down. We use the delay that pings to most peers share, less the server's own lateness.
We considered the kernel's round trip, which leaves out the CPU. It includes delayed acknowledgements, so we did not try it.

Each row adds to the one above. The count leaves out the first 3 s, and the aim was two at most.

| attempt | slow seconds | worst p99, ms | what the trace showed |
| --- | --- | --- | --- |
| before | 20, 21 | 1,614, 2,884 | |
| a cap that falls on a queue, and otherwise grows | 18 | 2,523 | not traced; we suspected that it grew while unused |
| it grows faster only when used | 8 | 371 | the first 400 ms asked for seconds of the link |
| it starts low, and doubles | 14 | 1,237 | handovers, which send nothing, "proved" a high rate. And after 2 s our own backlog was taken for the usual delay |
| it counts only bytes, and waits 5 s before it gives up | 7 | 350 | requests that a busy source was holding also "proved" a rate |
| it counts bytes that have arrived or left | 6 | 303 | doubling piled requests up at the sources, and each return to the capacity cost a second or two |
| it grows by 1.4 times, and creeps back | 2 | 207 | on a wide link, each source's own slow start delayed the repair |
| sources have no slow start; routine work grows by 1.15 | 2 | 148 | |
| it resumes at half the capacity, not 60% | 1, 2 | 187, 252 | not traced; the slow seconds came as the replacement began to copy |
| **routine work starts at 4 MB/s** | **2, 0, 0** | 164, 98, 121 | |

**The constants were tuned on this one scene,** and its margin is thin. Two later runs missed the aim, with 10 and 4 slow seconds and a worst p99 of 264 and 178 ms. Other work was then using the same cores, at a load average over 100.
The second was traced: the server's own timers were up to 51 ms late, and that lateness is taken off the delay, so it yielded late. [Three runs on a machine of their own](#repair-on-a-thin-link) met the aim.
The unit tests try a model of links of 4, 12 and 120 MB/s.

**Costs.** Repair on such a link takes longer: it gets from half to all of the link, where it had all. A server's first large copy takes about 2 s to reach a wide link's speed, and the server then remembers that.
On a wide link, short of CPU, copies were complete 9.5 s after a death before, and 9.1 s after, in one run each. We have not measured that at full size.
A queue that is wrongly blamed on copying halves the rate, which then needs half a minute to return. The traces of that run on a wide link showed none.

**A drain's deadline still outranks the link,** since the platform enforces it. So a drain that doesn't fit its notice fills the link, even if it came from `theseus drain`.

**Left.** A thin link between two regions delays only some peers, and is not seen.

## Repair on a thin link

These runs are of `1339aeef`. This is the scene above: six servers with links of 100 Mbit/s, of which one dies and is replaced. Its script is not in this repository.
The aim is at most two seconds in which the p99 of that region's reads is over three times calm, leaving out the first 3 s. It was met each time, and no call failed.

| run | calm p99, ms | worst second, ms | seconds over |
| --- | --- | --- | --- |
| 1 | 42 | 110 | 0 |
| 2 | 42 | 84 | 0 |
| 3 | 42 | 322 | 2 |

## Repair no longer yields to the link

The gain above was given up: [a delay that was wrongly blamed on copying left shards short for minutes](bugs/jitter-makes-repair-crawl.md). Only evictions and routine work now yield.
