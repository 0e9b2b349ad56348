# What clients feel of a death

**The problem.** With nine servers, p99 through churn was 1.2 to 1.3 times calm. A death tripled a region's p99 for 5 s, and a silent one stalled calls for 0.7 s.

We logged the attempts of every slow call, at its client, its relay and its coordinator. A death in region b, which is in every region's nearest quorum, has these parts:

| when | who feels it | a read takes, ms | why |
| --- | --- | --- | --- |
| the first 0.2 to 0.3 s | regions a and c | 190 and 240 | their coordinators ask the dead member first, and then hedge |
| the first 0.1 s | b | 265 | relays do the same |
| each client's next calls | the dead server's clients | 350 to 650, and a write 550 to 900 | each must notice by itself, and a write then waits out its tag range |
| until the stand-in votes, at 1.5 s | all | 120, 160 and 120 | the only quorum is a and c |
| until it has the data, at 7 s | a and c | 80 to 100, and 130 | a read wrote its value back in a second round trip, or went round the stand-in |

The next two changes were first made at `f371c098`, and each was timed by itself there. Those figures are from nine servers and the generator on six cores of a shared machine, with disks in memory, 5,000 to 6,000 calls a second and one hot object. No run failed a call, and no checked history had a violation.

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
A value that is damaged, withheld or tentative is not sent ahead, since a read would not write it back unasked.

**A stand-in counts as twice as far again.** The change also had reads prefer it to a member that was a little further, which was all of region c's gain above. Their values then cross regions unpaced, where a query would have done.
A tester killed a server of b, with round trips of 70 ms from a to b and 100 to c, and 30 Mbit/s out of each server to other regions. These are single runs on three crowded cores, with reads from a.

| | 60 reads a second of 200 KB: failed of 2,161; repair, s | 250 of 60 KB: failed of 9,001; repair, s |
| --- | --- | --- |
| before the change | 0, 0; 13, 14 | 0; 27 |
| with it | **78, 279**; 38, 47 | |
| only for values up to 64 KiB | 0; 22 | **678**; 59 |
| only while pings to the stand-in don't lag | | 0; **53** |
| **twice as far, and still sent ahead** | 0; 14 | 0; 28 |

So region c's reads take their detour during the backfill again. The figures from c below were taken with the preference, and have not been taken again.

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

## Both together, on traffic that they weren't tuned to

`theseus bench unplugged --secure --server-cores 2 --sample 5 --set warmup_s=6 --set events.0.at_s=6 --duration 16s`, with data in memory, in turn on a quiet machine of 32 cores. A server of b dies silently, at 42,000 calls a second.

| | before | after |
| --- | --- | --- |
| worst 5 s from a, ms | 179, 194, 141 | **176**, 132, 136 |
| from c | 247, 246, 245 | **243**, 137, 142 |
| from b | 393, 401, 377 | 414, 387, 385 |
| the slowest call of other servers' clients | 543, 528, 542 | **1,015**, 535, 631 |
| µs a call; kB between regions | 253, 252, 256; 4.7 | 248, 253, 256; 4.7 |

So p99 falls on either side of the lost queries, as before, and region b gains nothing: its tail is its clients' own waits. The call of 1,015 ms was not traced. The earlier build had one of 1,010 in another series.
That series was on a real disk, and the host stole up to 47% of the CPU in half of its runs. Its worst 5 s of all calls were 393, 1,475 and 299 before, and 1,204, 249 and 313 after, which shows nothing. No call failed in either series.

## Weighed, and not built

- **Voting out at once a member whose port refuses connections.** Not built. It would save 0.4 s of 1.5, not for a silent death, and make a swap of each quick restart.
- **A retry that doesn't wait out its tag range.** Not built. Its promise is one cutoff for the whole shard, which would then lie in the future, and so would the hot object's tags.
- **Letting a relay read from both survivors,** which takes b's 160 ms to 80. Not built. It is a new protocol, and writes alone would keep the p99 where it is.

`f371c098` also has a server that tells its clients when it hears no peer, and a small region's drain that plans for two fifths of its notice. The first has [since been taken up](standing-by.md#a-server-that-hears-no-peer).
