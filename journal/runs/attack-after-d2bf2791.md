# An attack on the changes after `d2bf2791`

A tester who had written none of them read each change of protocol, store or client, and aimed at where it meets older features. That took about 100 minutes, on four cores of a busy machine.
Servers and clients were unchanged programs, each in a network namespace of its own. Most scenes ran once. The scripts are not kept here.

## Found

None was a stale read, or a lost write in a running cluster.

| what | state |
| --- | --- |
| One death left 61 of 22,337 puts with a time to live unknown. Two changes had met, each sound by itself | [fixed](../bugs/ttl-put-unknown-after-one-death.md) |
| A `backup --prefix` through a server of `423a2fdf` exited 0 with none of its 24 logs | fixed by `cd786d03`: it is refused, through every server |
| Seed 17000910576: a log with only a retention was deleted and made again | the oracle's mistake, fixed by `ec33e557` |
| Seed 8000201039: a rebooted only heir was destroyed, and still counted as a whole survivor | the oracle's mistake, fixed by `654f40b4` |

The first was missed by all the runs below, whose clients wrote a few names again and again. A later put hides an inquiry that can't end. So test deaths with new names too.

## What held

The main harness drove the Go, TypeScript and C# clients at once, with calls that were not awaited, and checked order, staleness, counters, swaps, owners and watches.
Servers and clients were killed, frozen, cut off and throttled. Of five planted bugs that it was tried on, one or two runs each, it caught two. So a quiet run of it is weak evidence.

| aimed at | what was done |
| --- | --- |
| Everything, as it was merged | About 100 runs of 50 s, most of 15,000 calls and over 100 faults. Some had homes, five copies, logs, or servers or clients of `423a2fdf`. Those after `b834da02` also had stalls of 60 to 500 ms |
| Logs | Appends, bounded adds, trims, expiry, deletes and followers through faults, and through four losses of a home with `recover`. Restores that keep, overwrite or are interrupted, with 13 kinds of log |
| Transactions in TypeScript and C# | 2,900 short scenes on new places, with commits, appends and snapshots beside watches. In C# they ran on a game's thread with long frames |
| Redis's `MULTI` | 666 random transactions answered as the same commands did singly. Transfers and watches of absent keys held through kills, and no `EXEC` began after its caller had hung up |
| HTTP's logs and commits | 975 writes, each sent four times to any server, through kills and freezes. Two event streams resumed with no gap |
| Pulls of recent changes | Shards of 6,000 to 30,000 names under writes and deletes. In 17 rounds a member lagged, a second drained and the third was killed at once |
| The clients' loop and shared reads | 3.5 million calls whose values name their objects, 670,000 of them with the race detector. In the one run that looked, the loops were apart in 38 of about 90 samples |
| Lists of regions and heirs | Random moves, changes of the number of copies, regions cut off for 70 s, and 15 replacements of one to three whole regions |
| Giving way | Seven clusters in which one or both rivals had made spaces. Every value of the chosen side and of both homes was served, and the other side's in the default space were saved |
| C#'s order | Eleven ways to wait for a task. Some went backward before `4ca5b189`, and none after |
| Older bugs | 34 of the outside testers' scripts found their bugs absent at `74367f0b` |
| Fresh seeds | About 5,000 of the simulator, with the two failures above. The storm's are in [the next section](#the-storm) |

At `d2bf2791`, `copy-back` put 27 of 36 oddly named values back, and refused the rest with a clear error. Redis counters were exact across connections that a cut-off server closed.

## The storm

Three seeds at `4d7be6cf` held, as did ten of twelve at `654f40b4`, which had every kind of fault, and in four transactions. Seed 408 found the bug above.
In seed 421 a wipe came beside a power cut, and giving that disk up held places back. The storm never releases those, and reported reads that were refused and watches that waited. Not all were traced to a held place. None of its answers was wrong.
Two more seeds held in a space that survives a region.

## Seen, and not followed

- **C# under a copy of the context.** A task that is awaited under `CreateCopy()` of the context that made its call comes late, so a counter fell 65 times in 500 frames. The promise covers only that context. Whether Unity ever runs a game's code under a copy is not known.
- **A last commit that reads back wrong with no error,** on the only disk left. `recover` served the value before it, and named no object, although the store had been idle and had written its echo. Echoes are used only for I/O errors.
- **A server of `423a2fdf` lists a log's records** as objects, if it joins a cluster that has logs.

## Not tested

- **Read, and not run:** disks with no record, buckets, the restore's check of releases, `2a289ba8`, `6e5dcfd0`, tickets across a recovery, the spare segment on a full disk, hotspots, and shedding from a nearly full server.
- Tokens on logs and transactions. Stopped clocks, which can't be staged on a real process. Long delays on links, as this kernel had no `netem`.
