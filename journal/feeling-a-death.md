# What clients feel of a death or a replacement

**The problem.** With nine servers, p99 through churn was 1.2 to 1.3 times calm. A death tripled a region's p99 for 5 s, and a silent one stalled calls for 0.7 s.

We logged the attempts of every slow call, at its client, its relay and its coordinator. A death in region b, which is in every region's nearest quorum, has these parts:

| when | who feels it | a read takes, ms | why |
| --- | --- | --- | --- |
| the first 0.2 to 0.3 s | regions a and c | 190 and 240 | their coordinators ask the dead member first, and then hedge |
| the first 0.1 s | b | 265 | relays do the same |
| each client's next calls | the dead server's clients | 350 to 650, and a write 550 to 900 | each must notice by itself, and a write then waits out its tag range |
| until the stand-in votes, at 1.5 s | all | 120, 160 and 120 | the only quorum is a and c |
| until it has the data, at 7 s | a and c | 80 to 100, and 130 | a read wrote its value back in a second round trip, or went round the stand-in |

Unless it says otherwise, a figure is from nine servers and the generator on six cores of a shared machine, with disks in memory, 5,000 to 6,000 calls a second and one hot object. No run failed a call, and no checked history had a violation.

## A read sends its value to a stand-in with the query

| option | |
| --- | --- |
| count a stand-in as twice as far | What we had. It helps region c alone, and only to 120 ms |
| send the value with every query | Not built. An object is forgotten after 300 ms of rest, so a warm one would cross again and again, and with five copies for up to a minute |
| **send it once for each name and view** | Chosen. The backfill then skips it |

| a server of b is killed; 150,000 objects | before, two runs | after, two runs |
| --- | --- | --- |
| p99 of reads in a, in each second of the backfill | 92 to 109 | 52 to 64 |
| the same in c | 127 to 137 | 89 to 103 |
| kB between regions for a call, over the run | 16.2, 15.8 | 15.7, 15.9 |

We feared for [the repair on a thin link](copying-and-clients.md). With this and the next change its worst second fell from 171, 184 and 197 ms to 85, 91 and 93. The earlier runs shared their cores with two other scenes, and the later ones with each other.

## One overdue query steers the next

A member was avoided once it was a suspect, which takes a ping's gap, a round trip and a half, and 100 ms of grace. A third of the calls of that time is over 1% of 5 s.

To avoid a member at the first overdue answer would turn each hiccup of 30 ms into detours of 80. So its silence is added to its estimate, and any message ends that. It is then avoided once waiting has cost as much as the detour.
This sends no message, and an overloaded member is not silent, so it can't feed an overload.

| a server of b dies silently; three runs in turn | before | after |
| --- | --- | --- |
| p99 of the worst 5 s in a | 190, 189, 188 | 133, **188**, 132 |
| in c | 242, 241, 241 | 134, **240**, 133 |
| in b | 494, 532, 496 | 475, 594, 537 |

Queries are still lost for a round trip and a detour, 120 ms in all. With three servers in a region that is 0.8% of 5 s, and 1% if the dead one has the hot object. So the p99 falls on either side: it was under 150 ms in 7 of the 13 runs of such a death that we made with this change.

## The dead server's own clients

A client should notice after 300 ms and three round trips. The traces showed 350 to 650 ms, for two reasons. The Go client counted the silence from its last look, and not from the last bytes as the others do. That is fixed, and was not measured alone.
And all three took the round trip from their hello, which takes 20 to 60 ms on loopback when a crowd connects. They now send one ping when a connection is 3 s old.

| a server of b dies silently; three runs in turn | p99 of b's worst 5 s | the slowest call |
| --- | --- | --- |
| the hello's round trip | 582, 518, 532 | 983, 947, 913 |
| **measured again** | 469, 467, 442 | 954, 935, 900 |

Before that we tried haste: 100 ms for the ping and 300 for a tag range, in place of 200 and 500. With a shorter warm-up it gave 508, 680 and 420, against 586, 582 and 680.
And a freeze of 280 ms then cost the slowest of its clients' calls 430 to 470 ms, against 340 to 350. So the constants stay.

**This is what is left of the stall.** With three servers in a region, a third of its clients each lose a call or more until they notice, and that alone is about 1% of 5 s. To bring it under 150 ms, a client would need a second connection to hedge on.

## A server that is cut off tells its clients

It still answers their pings, so each waited until nothing had succeeded for 1.5 s. But the server knows much sooner. It is now *impaired* once two peers owe it an answer and none has been heard for 300 ms.
Every client already knew that advice: it tries another server, and moves only if that one is well. So the last survivor of a cluster keeps its clients, and a region that is cut off as a whole still hears itself.

| a server of a is cut off; three runs in turn, at 4,900 calls a second | before | after |
| --- | --- | --- |
| p99 of the worst 5 s in a | 1,737, 1,679, 1,671 | 317, 385, 338 |
| the slowest call | 3,314, 2,497, 2,064 | 761, 1,032, 763 |

## A drain in a region of three

A small region [planned its drains for a fifth of the notice](pacing.md), a rule from before there were stand-ins. For Driftline's 1.5 GB that is 350 MB/s of cost. Both loops were 80% busy, the newcomer's timers up to 47 ms late, and the spare rate at its floor.
With three live servers in the region it now plans for two fifths. With fewer, a death may leave no stand-in, so those hurry as before.

These runs are `driftline.json --scale 0.15` with one hot object, in turn, on a 32-core machine with one real disk. Each cell is region b's p99 in the median second of its server's drain, and in the worst, in ms. Calm is about 50 for reads and 55 to 60 for writes.

| | a fifth | two fifths |
| --- | --- | --- |
| reads | 102 and 167; 71 and 83; 59 and 623 | 60 and 86; 57 and 114; 52 and 60 |
| writes | 260 and 541; 156 and 196; 67 and 631 | 87 and 186; 74 and 281; 57 and 70 |
| drained in, s | 15.1, 11.3, 10.4 | 12.3, 13.6, 13.5 |
| a probe's slowest sync, ms | 123, 73, 25 | 178, 49, 4 |

**The disk was the limit there, and it varied more than the builds do.** It takes about 260 MB/s from clients alone. The old plan never reached its 6 s, so its haste bought little. In the third old run the host took 23% of the CPU for a second.
On six cores, with three servers and disks in memory, a plan for half the notice took p99 from 79 / 85 / 122 to 60 / 62 / 100, in one run each.

**The price** is up to 6 s of slack before the kill. In three runs with a silent death 3, 6 and 9 s into a drain, all six drains ended within 10 s of their 30.

## Where the targets stand

The whole of `driftline.json` was not run. The three new runs above lasted 27 s, and a server of a was killed at 20 s.

| target | |
| --- | --- |
| p99 through churn within 1.1 times calm | **Not shown.** In the run whose disk was quiet, the median second of the drain was 1.03 to 1.08 times calm. The other two had seconds of three to five times |
| each region's worst 5 s within 30 ms of its longest round trip: 150 / 110 / 150 | 141 / 92 / 98 in that run. **Missed** in the others, with 594 / 512 / 436 and 202 / 186 / 200. A death in b always misses it there, since its detour alone takes 160 ms. So does any silent death, in its own region |
| p99 at home within 15 ms through a replacement | **Missed.** On six cores, the worst second was 19, 12 and 33 ms for reads, and 31, 34 and 65 for writes. The other regions share those cores, and rise about as much |
| and back under 15 ms within 5 s of a death | **Missed.** Reads took 8, 3 and 6 s, and writes 8, 5 and 8 |

An eviction keeps calls on their detours for 17 to 20 s, since it is planned for 15. Our guess is that the detours themselves hold its spare rate down, as clients' latency. That is the next thing to try.

## Tried, or weighed, and dropped

- **Backing off when the scheduler's timers are 5 ms late,** and forgetting a slow spell's latency sooner. After a bulk load the "usual" latency stays at up to four times the true one for minutes, so that brake is off.
  One run of each with homes showed no gain over the noise. On a noisy machine the first would also stretch every drain to its deadline.
- **Warming all of a drain's shards before any is handed over,** since the newcomer stalls more than the leaver. Not built: any change of view throws a warm copy away, and servers that share a disk gain nothing.
- **Voting out at once a member whose port refuses connections.** Not built. It would save 0.4 s of 1.5, not for a silent death, and make a swap of each quick restart.
- **A retry that doesn't wait out its tag range.** Not built. Its promise is one cutoff for the whole shard, which would then lie in the future, and so would the hot object's tags.
- **Letting a relay read from both survivors,** which takes b's 160 ms to 80. Not built. It is a new protocol, and writes alone would keep the p99 where it is.
- **Hot writes** have no tail of their own. With 2,000 a second, 6,000 clients and little else, their p99 was 50 / 50 / 92 in one run. What is beyond that at full load is the machine's queues.
