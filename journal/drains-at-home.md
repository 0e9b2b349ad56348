# What a drain costs calls at home, and what the log costs a commit

**The problem.** With homes a call takes 3 ms, so nothing hides a server's other work. The aim is a p99 of 15 ms through replacements, and [it was 48 to 174](../results/homes.md).

## Method

`driftline-homes --scale 0.15 --secure --server-cores 2 --duration 24s`, with one hot object and a server of region a replaced at 6 s, on a quiet machine of 32 cores whose memory had been warmed.
A temporary build had a switch for each option, and logged every turn over 3 ms and every commit over 2. No call failed, and every checked history was atomic.

## What was found first

**A drain began with a burst.** A newcomer took each shard to have 16 MB until it had finished one of that space, so it began at the scheduler's most. It also counted a shard that was nearly copied as whole, and so ended with another.
It now sizes shards by their listings, and counts what is left. On five busy cores the first two seconds had a p99 of 42 and 36 ms for reads before, and 13 and 13 after, in one run each.
That second run was flattered: [heirs](moving-once.md) held small spaces back for 2 s, which was a bug. So the change has no clean figure. All the runs below have it.

## Each option

Data is in memory. Cells are the p99 of reads / writes at home over the run, in ms. Before the drain those were 8 to 15 / 10 to 20.

| the drain plans for | region a | all regions | drain, s |
| --- | --- | --- | --- |
| a fifth of its notice, as before; two runs | 14 / 19 and 17 / 23 | 12 / 16 and 14 / 19 | 11.6, 13.6 |
| **two fifths,** with no spare rate | 13 / 17 | 11 / 15 | 13.7 |
| half | 12 / 17 | 12 / 15 | 17.1 |
| half, with no spare rate | 21 / 27, with CPU stolen | 19 / 25 | 16.9 |
| and chunks of 64 KB | 17 / 24 | 15 / 20 | 16.2 |
| and a share of 1 ms in a commit | 12 / 17 | 11 / 15 | 16.1 |
| half, no spare rate, small chunks, and `GOGC=400` | **11 / 14** | **10 / 12** | 16.3 |

**We took two fifths,** for a region of three. It gains as much as half does, and the old plan never reached its 6 s anyway. Smaller chunks, a smaller share and no spare rate showed no gain that these runs can tell from noise, and were not kept.
The collector matters as much as the drain: servers have since been given more room between collections.

**On one real disk, shared by ten servers, writes miss by far:** 58 ms as before, and 130 with every option, of which 82 and 27 before the drain. The disk's slow spells set that, and these two runs rank nothing.

**Cheap disks lose nothing** by these changes, or by [the deadline that overrides the share](moving-once.md). `cheap.json` ran in turn with `d2bf2791` on five cores, with 150,000 objects, 5,000 calls a second and no hot object.
Region a's worst 5 s were 88 and 88 ms before, and 86 and 84 after, over a calm 82 to 83. Each drain took 13 to 14 s.

## The log

**Beginning a segment synced the folder inside a commit.** On that disk, 113 and 243 such commits waited over 2 ms for it, and up to 23 and 129 ms. The cleaner also held the writer's lock while it renamed a file and synced.
A goroutine now makes the next file once a segment is half full, unless an emptied one is waiting, and no lock that the writer takes is held across a sync.

The store alone, with 1,800 of Driftline's values a second and 112,000 names. Cells are p50 / p99 from a put to its sync, in ms, by what else was going on.

| | nothing | a new segment | the cleaner | a checkpoint |
| --- | --- | --- | --- | --- |
| an emulated disk of 125 MB/s | 3.5 / 9.3 | 4.5 / 10.2 | 5.7 / 8.4 | 4.6 / 8.4 |
| a real disk | 2.4 / 9.5 | 2.9 / 8.0 | 2.7 / 8.0 | 2.2 / 7.6 |
| the same, with no file made ahead | 2.3 / 11.7 | 3.0 / 7.8 | 2.7 / 7.1 | 1.8 / 7.6 |

So each adds about 2 ms at most. A file that is made ahead gains nothing while the disk is quick.

**Writing less: not achieved.** In those runs parity and padding added 32 to 35% to the frames. Nearly all is parity, which is as wide as a commit's largest value.
No code can be narrower and still rebuild [any one value](bugs/lone-damaged-write-after-power-cut.md), and it must be in that commit's own sync, since the lone writes are the last before a power cut. The rest is by calculation, and none was built.

| option | would save | why not |
| --- | --- | --- |
| one parity for several commits, overwritten in place | room, and no write | each sync still carries it |
| commits every 6 ms, and not 3 | about an eighth | every write waits 1.5 ms longer |
| none for copied values, which another disk has | about 4% of a newcomer's | too little |
| no padding between values and parity | 2% | one bad page would take both |
| one page of parity | about a quarter | it would rebuild a bad sector, and no longer a lost value |
