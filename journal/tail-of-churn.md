# What makes the tail of churn, and a repair that took 37 s

**The problem.** Three spans of nine in shortened runs of `sick.json` had a p99 of over 1.25 times calm. Driftline's p99 through churn was 1.7 to 3 times calm. And a lost zone's copies twice took 37 to 38 s, where they had taken 11 to 25.
**Nothing in the server was changed.** This entry says what the traces showed, and why two changes were dropped.

A build of `9ce92ed0` logged every turn of a loop over 8 ms, every commit over 10 ms, every hedge, and every adjustment of [the scheduler](background.md). We set those beside each second's p99, the generator's lateness, and the probe's slowest sync.
Unless it says otherwise, a run had a 32-core virtual machine to itself, with 8 cores for the generator, and one real disk for all servers. Times are in ms. No call failed, and no checked history had a violation.

## The tail in `sick.json`

We suspected the eviction's copying, or a sick server that was let back. In one traced run, the copying had ended 21 s after the onset. The 15 s from then until the replacement had a p99 of 50 to 53 in regions a and b, against 50 when calm.

In [three whole runs](../results/sick-servers.md), 61 of the spans' 360 seconds had a p99 over 66 / 66 / 115 in some region. Those servers were not traced. Each second is counted in the first row that fits.

| in that second | seconds | p99 in a |
| --- | --- | --- |
| the host withheld 15 to 37% of the processors | 12, in a row | 94 to 741 |
| the generator was 50 ms late or more, probably to collect its garbage | 6 | 82 to 153 |
| the probe's sync of one page took 8 ms or more | 37 | 66 to 299 |
| none of these | 6 | 63 to 119 |

Twenty of those 37 came during a drain. Such seconds also came before any event.

## The tail in `driftline.json`

One run at `--scale 0.15`, with one hot object. Servers were replaced at 8 and 23 s, and one was killed at 39.

| seconds | what was going on | p99 in a | the slowest commit | the probe's slowest sync | the longest turn |
| --- | --- | --- | --- | --- | --- |
| 2 to 7 | nothing | 71 to 82 | 21 to 38 | 6 to 13 | 9 |
| 9 to 11 | a drain began | 121 to 228 | 143 to 181, at the newcomer | 26 to 84 | 17 |
| 26 | the generator was 86 ms late | 121 | under 10 | 1 | under 8 |
| 33 and 34 | a drain neared its end | 140 and 198 | 71 and 121, at the newcomer | 14 and 18 | 22 |
| 43 to 49 | the dead server's copies were made again | 103 to 131 | 52 to 101 | 21 to 41 | 10 |

So the tail follows the commits, and not the loop. In the two seconds around the death only the dead server's region was slow, with 300.

Three runs with homes show the same. In two, the probe's sync took about 50 ms through most of a drain, the newcomer's commits up to 100 to 210, and p99 of writes at home **in another region** 100 to 200. That region had no part in the drain, but shared the disk.
In the third, on the same machine, the probe took 1 to 5 ms in the drain's three worst seconds, and those writes 19 to 53. That drain copied faster, in 11 s against 19 and 16. So the disk's speed varies, and when it is slow the copying is more than it takes.

**Not built:** holding fetches back while the newcomer's disk has a queue. Its commits take three or four times the probe's sync, probably because they are several frames of copied values, and clients' writes wait behind those.
Today a drain's deadline outranks that queue. A newcomer that yields gets less of a shared disk, and the slowest drain above was about a second from giving its seats to stand-ins. It needs measuring with a disk for each server first.

## The repair that took 37 s

**It did not come back, and its cause is not known.** The same scene took 12 s in each of three runs, one of them with the patch below. On five cores, with a third of the objects and disks in memory, 15 runs took 6 to 8 s. Most had the death during the drain.

**Wrong guess: the slower plans for drains** (`unhurried`, and two fifths of the notice). They change only `drainTimeLeft`, and a stand-in among three copies goes by `timing.Rereplicate`.

**Unproved guess: a pause was taken for a thin link.** After one queue, copying resumes at half of what the link carried then, and needs 28 s to creep back. That and a usual repair would make about 38 s.
In the unit tests' model, one delay of 40 ms in a repair's first 0.6 s holds it to 5 to 9 MB/s, where it needs 200. But no traced server ever saw a queue. Nor did they in two runs where every server was frozen three times for 60 ms as the repair began, since a server takes its own lateness off the delay.

| change | gain | cost | |
| --- | --- | --- | --- |
| creep back in 2 s after a first queue, in 7 s after a second at about that rate, and only then in 28 | in the model, the full 200 MB/s within 5 s | on [links of 100 Mbit/s](copying-and-clients.md), 2, 1 and 4 slow seconds, against 0, 0 and 0 beside them. The worst p99 was 141, 166 and 228, against 84, 72 and 109 | Dropped, since the aim is two at most. [The patch](tail-of-churn.patch) suits wide links with passing delays |
| take off the server's worst lateness of the last three adjustments | none: with those freezes the repair took 6 and 6 s, against 7 and 6 | not measured | Dropped |

If a repair is slow again, look at `theseus_background_link_rate_bytes` on its stand-ins and their sources. A low value that rises by 2.5% a second would prove the guess.
