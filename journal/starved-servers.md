# A server that is short of CPU first sends away only its clients

**The problem.** Cheap machines lose a fifth to a half of their time to their hosts. [On thirty machines](runs/quarter-on-machines.md#again-with-standby-connections), the three worst runs were the three with an eviction, and one missed a notice.
At full size on 99 machines, a third of the servers called themselves sick, 60 times in all. Most were well again within seconds of losing their work, and many relapsed 3 to 10 s after getting it back.

## The scene

Six cores of a shared machine, with data in memory and no TLS. Region a has five servers, each with a quota of half a core in every 10 ms, of which they use about four fifths. Regions b and c have two each, which took a patch to the benchmark.
1,500 clients make 8,600 calls a second on 50,000 objects, and four fifths are in a. Every server is frozen for 5% of the time, in random spells of 10 ms on average. From the 4th second, one server of a is also:

- **capped:** its quota falls to 0.22 of a core; or
- **frozen** for a third of the time, in spells of 80 ms on average.

We don't know which of the two is more like a real host. Each server logged its judge's measures every second. Calm p99 is about 105 ms, since region c's floor is 80.

## What each remedy gives by itself

The verdict was forced, and changed every 15 s. Each cell is the p99 of all calls in successive 5 s, in ms, from one run with no replacement.

| the starved server | capped | frozen |
| --- | --- | --- |
| stays in service | 199, 285 | 297, 332 |
| **only sends its clients away** | **106, 101, 106** | 301, 299, 240 |
| is sick: calls go round it too | 153, 153, 161 | **162, 156, 158** |
| is evicted | 223, 115, 106 | 258, 110, 113 |

**Wrong guess: that the eviction does the harm.** It costs a few seconds. The long tails came while the starved server was in service, for three reasons:

- **It was named late, or never.** A capped server's timers were 19 ms late and its probes 22, when calls took 285. The limit was 50 and twice its neighbours' lateness, which has their disks and their links' hiccups in it. One that was frozen was named after 34 s.
- **It was acquitted by its idleness.** Without work it is prompt, so after 1 s it got everything back.
- **The only remedy was a dear one,** which is why the limit was so high. A detour costs 80 ms.

Clients are about half of a server's work, and they can go next door for a handshake each.

## The rule

A server is *strained* when the wait for its CPU or its link is 10 ms more than twice its neighbours'. It sends its clients to them, and keeps its shards. They return after 30 s, and that doubles with each relapse.
If its timers are still 20 ms late without clients, its work is not the cause. It is then sick, and stays so for at least 8 s.

| choice | why |
| --- | --- |
| only with 100 clients or more | Application servers' work would move in lumps, and mostly come back relayed |
| a third of a region at most, and only while the neighbours have room | In a general overload there is nowhere better. They must wait under 20 ms, and at 40 the clients come back: [see below](#a-drain-in-an-overload) |
| the busiest server too, unlike sickness | Clients, unlike a hot shard, don't all land on one server |
| all of its clients | A weight in the ranking would be finer. It was not built: it needs a controller, and places and routes would each need a rule for it |
| `/readyz` stays 200 | A rollout would wait for the probation |
| not beside `423a2fdf` | Its advice would send the clients straight back |

`TestAStarvedServerSendsItsClientsToItsNeighbours` shows the rule with real processes: 160 or so clients left in about 3 s, in three runs of three. Without the rule they left after 20 s, once the server was sick.
It needs `-starved`, so CI skips it: on crowded cores the neighbours would have no room.

## With replacements

A server of region a is replaced at 12 s and at 32 s of 40. The builds took turns. No call failed, and every notice was kept. The figures are region a's p99 and its worst 5 s, for seeds 2, 3 and 4. Only the last had the changes of the next section, and the speed work that was done meanwhile.

| | capped | frozen | connections opened a second |
| --- | --- | --- | --- |
| `423a2fdf`'s servers, with today's client | 305, 385 | 375, 475 | 52 |
| before | 238, 389; 274, 477; 274, 412 | 291, 350; 336, 410; 242, 344 | 40 to 51 |
| **with strain** | **158, 223; 156, 210; 157, 221** | **229, 287; 180, 311; 216, 375** | 29 to 38 |

The worst 5 s are now the onset, as the verdict takes about 3 s. A frozen server is gone round only 5 to 10 s after that, and its worst 5 s are no better in one pair. Fewer connections are opened, because fewer clients give the server up by themselves.
This scene shows no regression since `423a2fdf`, whose machines in that region had lost half as much.

## A drain in an overload

At full size, drains of healthy servers missed their notice too, in both builds. So the scene was made harsher: a third of a core for each server of a, all frozen for a quarter of the time, 12,500 or 14,000 calls a second, and 410 MB to move.
The region is then at the edge, and runs differ widely. The newcomer is the limit. Its loop is always busy once it has clients, and its copying falls from 35 MB/s to about 20, and at times to 4.

**Tried, and not kept: a newcomer that is behind sends its clients away,** however late its neighbours are. In one run the drain took 17 s, against 23 without. But four servers could not carry five servers' clients, and 104,618 calls failed, against none.
A missed notice costs less than that. It may pay in a region of twenty, which we could not run.
That run also strained a server on one good report from an overloaded neighbour. Hence the limits on the neighbours' wait. Strain that begins during a copy now ends with it.

**Kept: shards that are being copied stay with the drain for 5 s more.** At 20 s a leaver gave all its seats to stand-ins. That threw up to 32 half-made copies away, left the newcomer idle, and gave the work to busy servers.
[Five copies](late-drains.md) already waited. Three now wait until 25 s, for the seats that a newcomer is copying, while the other members are live and answer.

| | shards left at 20 s, of about 125 → the drain's end, s | failed calls |
| --- | --- | --- |
| before | 12 → 22.6; 19 → 23.0; 26 → **killed**; 27 → **killed** | 0; 0; 22,169; 46,327 |
| after | 13 → 21.3; 19 → 22.4 | 0; 47,794 |

So it gains about a second where runs can be compared. No later run was as far behind as those that were killed, though at the newcomer's pace they would have ended by 25 s. It can't save a drain that is half done at 20 s, as those at full size were.
**The failures are not the swap's,** as the last run shows. Once every loop of the region is saturated, clients give their servers up and open four times as many connections, and it lasts after the drain. That is open.

## Four smaller faults

These were found by reading, and each has a test. None was measured by itself, and all are in the last row above.

- **Only a leaver knew its notice, and a sick one is no source.** Its shards came from other regions, at the rate that those servers had to spare, which for a busy one is 8 MB/s. They now take the drain's deadline. That would explain the drain of 29.3 s on thirty machines.
- **Busy servers were compared with idle ones.** A server probes three neighbours. If a third of a region is sick, two of the three are for a quarter of the rest. Such reports may now only raise the yardstick.
- **Hiccups outlived their excuse.** Copying excuses lateness while it lasts, but probes that it held up counted as lost packets for 13 s more. They no longer count. That would explain the healthy neighbours' *slow or lossy link*.
- **One good moment allowed an eviction.** The 6 s now pass only while the neighbours have room. A newcomer also takes a drain's shards before an eviction's.
