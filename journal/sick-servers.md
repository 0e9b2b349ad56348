# A sick server is replaced like a dead one

**The problem.** A server that still answered heartbeats kept its seats however slow it was, and `status` said that all was well. At full size, two such servers [failed 88,000 calls](health.md#what-it-does-not-handle).
With 2% of its CPU, one server of six kept its region's p99 at ten times calm. A server whose link flapped won its seats back after each outage.

**What was built** is one rule, in `health.Judge`: a server is sick while its lateness is 50 ms more than twice the median of its region's others.
[The architecture page](../docs/architecture.md#when-a-server-is-sick) has the mechanism, and [the runbook](../docs/runbook.md#a-sick-server) the limits.

## Choices

These were settled by argument, and only the chosen one was built.

| question | chosen | what lost, and why |
| --- | --- | --- |
| What is measured? | Probes, over the connection for values, padded beyond one packet | Clients' calls: their latency depends on a third server, and an evicted server has none with which to prove well. Heartbeats and pings: they are small, and have a connection of their own |
| Who reaches the verdict? | The server itself. An exchange takes as long from either end, and its peers supply the yardstick | A vote of its peers, as for a death. Servers share shards with few others, often with only one of each region, so a peer has nothing to compare with. The plan also needs one answer that all see, and the probation one memory. A server that is too sick to judge is silent, and gets stand-ins |
| How do others hear? | Gossip, for the plan and clients. Heartbeats too, for routing | Each server's lateness in gossip, with the verdict worked out by all: in an overload every server would have news all the time |
| Which peers' times count? | The median target's, of up to three in the region and six elsewhere | The mean, by which one slow peer condemns. The best, which misses a fault of the way between regions |
| Which neighbour is the yardstick? | The median, and of two the later | The best: beside one empty newcomer, a whole busy region would be sick |
| What if all slow down at once? | A server judges itself without its worst three samples in sixteen, and reports with them. So reports rise before verdicts | Waiting longer before every verdict |
| Sick, or overloaded? | A saturated server that finishes more than its neighbours is not sick. Nor is one that is copying shards in | Without that, a hot shard would evict each server that it moved to |
| How is an idle disk timed? | A worried server rewrites its time bound, and asks its targets to | Writing all the time, which costs an idle cluster its quiet disks |
| How does it lose its seats? | The plan counts it as leaving, but moves only within its region, to servers with room | Stand-ins: quicker, but they swap a complete copy for an empty one, on a verdict that may be wrong |
| Who bounds the evictions? | The plan, from gossip: a quarter of a region, and none if most of it is sick | Each server by itself. One whose link drops large packets hears no report |
| Does a slow disk lose its reads? | No, not before its seats | The detour takes a read from 40 ms to 120, and in a cluster of three that would be for good |

Probation is 1 s after a first verdict, then 8 s, 30 s, and so on to 10 minutes. An eviction makes it at least 30 s. A first outage that is over when it is judged is counted, but not announced, so a false alarm stays cheap.

## What each part gains

Six servers in network namespaces, with the usual round trips, 650 calls a second, and `b1` sick. These are single runs on a shared machine. Each cell is the p99 of reads in regions a, b and c, in ms. The floor is 40, 40 and 80.

| from 18 s after the onset | `c008a149` | going around it, with no eviction | with eviction |
| --- | --- | --- | --- |
| 2% of its CPU | 124, 455, 123 | 124, 165, 124 | 45, 44, 84 |
| its link is 300 ms slow | 123, 165, 124 | 123, 165, 124 | 45, 44, 85 |

The old estimate already went around a slow link. A detour is still a detour, and only the eviction brings latency back.

| the whole of a 30 s run | `c008a149` | now | named after |
| --- | --- | --- | --- |
| packets over 1,400 bytes are dropped | 183, 885, 131 | 146, 223, 232 | 2.6 s |
| the link is down for 2 s in every 5 | 211, 848, 262 | 152, 228, 151 | 8.7 s |

No call failed in these runs, with either build. With 5% of its CPU, syncs of 200 ms, or a delay of 300 ms, a server was named after 2.7 s, and was empty after 11 to 13 s. When both servers of a region were slowed, in their links or their disks, nobody was named.

`sick.json` ran with 3,000 calls a second beside its hot object, 20,000 objects and 800 clients, on six cores. None of 1,080,083 calls failed, the four sick servers were evicted, and nobody else had a verdict.
The p99 of all calls was 93 ms before the first event. It was back under 101 ms 20 s after each onset. Later windows of 5 s had 90 to 125 ms.

At full size, on a shared machine, an early build failed no call and evicted the right servers. But p99 rose to 2.3 s while the first two lost their seats, and was calm only 30 s after the onset.
Our guess is that the copying, once past its 15 s, counted as overdue and took all that the others had. An eviction's deadline now recedes. [On a quiet machine](runs/sick-servers.md) the worst 5 s of that half minute then had a p99 of 0.6 s. The machine changed too, so the guess is not proved.
An earlier run that was meant to test it shared its machine with CI. Its p99 was over 1 s before the first event, it never recovered, and we stopped it. Only the four sick servers had verdicts in it, but two asked to be evicted.
So nobody now asks while its neighbours are 100 ms late.

## Wrong guesses, and what the tests found

- **A CPU quota was reported as a slow link.** Its period of 100 ms is the node's tick, so the two fell into step and no tick was late. A worried server now ticks twice as often.
- **Two slow neighbours took turns at being sick,** and were evicted in turn. Lifting a verdict cleared the server's samples, so it reported itself prompt, which convicted the other. Three of the simulator's first 100 epidemics showed it.
- **A flapping server took the seats of its healthy neighbour,** whom its own gossip had given up. A sick server now waits a minute before it believes in a death.
- **Large packets stall the small ones too,** since TCP merges frames. The server then heard nothing, and the first version waited 7 s in case its peers were dead. Meanwhile its own heartbeats got out, and 6 adds of 1,984 failed.
  It now says after 2 s that it is cut off, which costs it no probation. And a peer that says it can't hear this server is gone around at once.
- **Clients were sent away as in a drain, over 8 s,** after three turns of a starved event loop. With 1.5% of a CPU, 2 calls failed. They are now all told at once, and retry elsewhere what is unanswered. The slowest call then took 3.0 and 4.2 s of its 5.
- **A mean doesn't see lost packets.** With 5% of them lost each way, p99 was five times calm, and the trimmed mean of the probes was under 10 ms. So hiccups are counted over 13 s too.

## What it doesn't handle

- **Light loss.** At this load 10% was named after 11 s, but 5% and 2% were not within 30 s. They held up about 3 probes in 100, and the threshold is 5. A lower one risks verdicts on ordinary links. TCP's own count of resent segments would be a sharper signal.
- A server that is less than 50 ms late, or that has lost some CPU and still finishes more than its neighbours.
- A fault between a server and only a few peers, or only its clients.
- A restart forgets the probation.
- Probes cost bytes. By calculation, that is about 20 kB a second for a busy server with seven targets, half of that for an idle one, and 110 kB for a worried one.

At full size, [slowing a whole region](runs/sick-servers.md#a-whole-region-is-slow) failed many calls, and with starved CPUs it cost that region's servers their seats in three runs of three. So the collapse below may not have been the test suite's doing.

## A tester's runs

These used real processes with 2,048 shards, on a machine that other work overloaded throughout. Loads were 300 to 700 calls a second, but for the last row. No history showed a violation.

| run | seen |
| --- | --- |
| A region of four is slowed: its links, or its disks | One run each. No failed call, and no seat moved |
| The same region gets 5% of its CPU | Twice the same. **One run collapsed,** from about when a test suite started on its cores: 8,158 of 46,739 calls failed, most objects could not be read back in time, and stand-ins took two servers' seats. No server had a verdict. The cause was not shown |
| A link drops large packets | Five runs. No failed call, and named within 3 s |
| A link flaps | Four runs after [a fix](bugs/flapping-excused-by-copying.md). No failed call, and named within 12 s |
| One server has 2% of its CPU | Its region's p99 was 1.0, **3.9**, 1.2, 0.9 and 1.0 times calm. The aim is 3. The miss was beside that test suite |
| A repair on links of 100 Mbit/s | p99 was over three times calm for 2, **15**, 0, 2 and 1 s. The aim is 2. The miss was beside it too |
| A sick server is drained or restarted, or its neighbour dies, drains or slows; three servers; a region's link flaps | No failed call. [A newcomer couldn't join](bugs/newcomer-beside-a-sick-server.md) |
| Six servers on one core, with 12,000 calls a second | 13% of the calls failed. No verdict, and no seat moved |

Left as they are:

- A real link that flaps is mostly reported as slow or lossy, and at first as having no TCP connection, or dropping large packets.
- A server that drops large packets can't hear that its drain is over, and so runs until it is killed. If it is restarted, it is `waiting` for 30 s, and has no verdict until then.
- A server that has always been 80 ms further away than the rest of its region is sick for good, and is evicted.

## Is a slow region worse than it was?

[A whole region that is slow](runs/sick-servers.md#a-whole-region-is-slow) fails many calls. To see whether that is new, `98be7c48`, which judges nobody, and `648ee7d1` took turns on one quiet 32-core virtual machine.
The load was `sick.json`'s for 65 s, with each fault lasting 22 s, and a fifth of the histories checked. None had a violation.

| three runs each | `98be7c48` | `648ee7d1` |
| --- | --- | --- |
| failed calls, with region b 300 ms late | 15,823, 32,582, 12,362 | 25,499, 17,902, 19,135 |
| failed calls, with region a at 5% of its CPU | 5,277, 11,511, 5,503 | **42,582, 15,343, 7,075** |
| servers of a that lost their seats, of four | 3, 2, 4 | 4, 4, 4 |

So both faults failed calls before, and starved servers lost their seats with no verdict of sickness: the failure detector votes them out. Under starved CPUs the new build may be worse, by 2.8 times at the median, but the ranges overlap.
Nearly all failures are at the slow region's own clients, which stay there. The next things to try are to let them leave a region whose every server is slow, and to keep the detector from voting out a region one server at a time. [Both were then built](slow-regions.md).
