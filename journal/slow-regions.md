# A slow region keeps its seats, and lends out its clients

**The problem.** [A sick server](sick-servers.md) is judged against its neighbours, so a region that was slow throughout got no verdict. At full size its clients stayed, and 9,000 to 135,000 of their calls failed in 40 s, beside a healthy majority.
With starved CPUs, all its servers also lost their seats.

## Seats

A starved server's turns grow to a second or more, and it sends no heartbeat within one. A silent server was voted out if any neighbour had been heard since, as that ruled out a partition. Starved servers fall silent in turn, so each vouched against the next.

Now a heartbeat says how late its sender's timers are. A neighbour vouches only by a heartbeat that came well after the silence began, and whose figure is under 50 ms plus twice the median of the other regions. With no such neighbour, it takes 10 s of silence.
The same test keeps a starved server from believing its gossip's deaths for a minute.

| what lost, by argument | why |
| --- | --- |
| Vote out only one server of a region at a time | A lost zone takes several at once, and is urgent |
| Wait for the verdict below | It takes 2 to 4 s, and a silence takes 0.8 |
| A timeout that follows each peer's past gaps, as in phi accrual | The first long gap has no past |
| An absolute limit on the timers' lateness | A cluster that is overloaded throughout would wait 10 s for every death. The simulator has this as a planted bug |

The price is that a real death in a starved region waits those 10 s. One beside a slow link, or in a cluster that is starved throughout, doesn't.

## Clients

Each server compares its lateness with what the other regions report, and gossips whether it *lags*. While most of a region does, every server leaves that region out of its advice, and its own servers say "move". The clients needed no change.
[The conditions](../docs/conditions.md#a-slow-region) have the numbers.

| question | chosen | why |
| --- | --- | --- |
| Who decides? | The servers | A client can't tell a slow region from a slow cluster without going round it, nor know whether the others have room |
| Starved, or overloaded? | Overloaded if it finishes more than the other regions, and over half of what it used to | Such a load would sink them too. The second test is for a starved region that has nearly all the clients |
| What if that is wrong? | The verdict ends once the others have been saturated or late for 6 s. It is then barred for 30 s, a minute, two and so on | The clients' arrival is itself a burst, so it can't end at once |
| Does a slow disk count? | Only from a second a sync | At 200 ms no call failed, and none of its clients waited over 250 ms. At 1.5 s, 269 failed |
| A home? | A slow way out of it doesn't count | Its calls don't take that way, unless the clients leave. Advice by each client's spaces would be finer, and was not built |
| `/readyz`? | Stays 200 | A region's balancer with no server left would refuse its Redis and HTTP clients outright |
| Where do clients go? | To all other regions evenly | The nearest would have twice its load |

## What each part gains

Twelve servers, on a machine that other work shared throughout, at low priority. These are single runs, and a fifth of the histories were checked. None had a violation.
The benchmark adds no delay between a client and another region's server, so it flatters the latency of those that have left.

| 9,500 calls a second, for 20 to 22 s | failed calls | lost their seats |
| --- | --- | --- |
| region a has 3% of its CPU: before | 18,113 | all four |
| only the rule for seats | 4,434 | nobody |
| only the rule for clients | 6 | all four |
| both | 216 in a first version, then 56 | nobody |
| its syncs take 1.5 s: before | 269 | nobody |
| both | 0 | nobody |
| region b sends 300 ms late: before | 0, and the p99 of all calls stays at 0.9 to 1.7 s | nobody |
| both, in the first version | 0, and it is 0.14 s from 7 s on | nobody |

| 8,000 clients, both rules | failed: b 300 ms late | failed: a at 4 or 5% of its CPU |
| --- | --- | --- |
| 31,500 calls a second, in an early version | **35,434** | 1,448 |
| 21,500 | 3 | 436 |
| 31,500 | 1 | 1,965 |

Nobody lost a seat in these, and every failed call had begun within 8 s of the onset, or just before it. **So the onset still fails calls.** A starved server takes up to 4 s to reach its verdict, and a call has 5 s.
The early version told its clients only after two turns of its loop. Telling them at once made no gain that these runs can show.

In the bad run, the load generators were 2.3 s late, and two thirds of the failures were at other regions' clients. That began before any verdict. The emulated delay also holds up answers to clients.
Our guess is that all of b's took their servers for silent at once, and that their dialling swamped a machine that was already full. The earlier failures under slow links, which varied ninefold, may have had that cause too.

With all three regions at 5%, nobody lagged. 114,000 to 153,000 calls failed in three runs, against 90,000 and 141,000 before. With all at 10%, and nine tenths of the clients in a, region a was overloaded. It kept its clients, and no call failed elsewhere. The others were late too, so only a unit test shows the rule for overload by itself.

## Wrong guesses

- **The other regions' probes as the yardstick for timers.** Those include disks and links. In the simulator, a starved server then still believed its gossip.
- **Four times the others' lateness,** to be safe. A link that was 200 ms slow got no verdict in the simulator, probably because their ordinary syncs count too.
- **"Overloaded means more work than ever."** A load that rises slowly never is. That was found by argument, and has a test.

## The slow seconds of `sick.json`

From 30 s after an onset, the worst 5 s had been 1.6 to 2.1 times calm. **They appear to be the load generator's garbage collections.** It holds 8,000 clients in one process, with a heap of 1.4 to 2.9 GB.
One run at 21,500 calls a second, with only the slow links, had `GODEBUG=gctrace=1`. It had five collections in its 100 s:

| second | the collection took, ms | latest start of a call, ms | p99 of a's reads, ms |
| --- | --- | --- | --- |
| 6 | 76 | 61 | 113 |
| 23, before the eviction | 45 | 30 | 391 |
| 41 | 116 | 98 | 179 |
| 59 | 49 | 31 | 76 |
| 86 | 84 | 50 | 117 |

Every other second from 50 s on had 47 to 60 ms. The true p99 of all calls from 50 to 100 s was 54, 54 and 94 ms by region. That run's calm span was disturbed, so it gives no fair ratio.
The report now gives that p99 for each fault that lasts, and plots the generators' lateness. The servers were not changed for this.
