# A successor that was behind when its shard lost its majority never got the leaver's latest writes

**Fixed.** Lost data, after two members of three are lost just after the third has handed over. Found by a tester, in what [an earlier fix](consent-refuses-last-copy.md) left.

**How it shows.** Three servers have 16 shards, on a link of 30 Mbit/s. One drains, a fourth joins, and clients write while it copies. The other two are then frozen and wiped, and so is the leaver 20 s later.
After `recover`, 22 to 29 names had gone back in four runs of twelve, on a busy machine, with a build that logged each view and pull. (The unchanged build lost 30 names in one run of nine, and one name in one of 32; those were not traced.)
In each of the four they were all in one shard, in which the successor had just been installed.

**Cause.** A configuration is installed once a majority of it is filled, and the two members that stay are such a majority. That cancels the successor's fill. It lacks the writes since its warm-up's listing until
anti-entropy has run, which reads only from members. If those are lost first:

- In one of the four runs, the leaver had not been released, and still had the writes. But it offers its copy to no server with a seat (`keepersFor`), and answers no pull once it has none itself.
- In the other three, the two members had released it (`countInstalled`), and it dropped its copy 0.6 s after the installation. The writes were then on those two alone, as any write may be.

In a joint view the successor's fill does turn to the leaver, and those shards lost nothing.

**Fix.** A successor that is installed before it has filled goes on pulling: from a majority of the members, or from the leaver if they don't answer (`reconfig/successor.go`).
Until then it tells the leaver that it is behind, and the leaver keeps its copy and answers it.

The leaver may have a write that never finished, or a value that the members have deleted since. Tombstone GC and a flush rely on no such version's reaching a member later, and both need every member.
So a successor refuses both while it is behind, and takes nothing from the leaver afterwards. `spec/successor.pml` models that.

To put off the installation instead would have needed no new rule. But no stand-in can be invited in a joint view, so the wait would have had to end at the first sign of a failure, which is when it is needed.

With real servers, the successor's messages were made 300 ms late, and the two members were frozen as soon as they had installed it. In four runs, 49 to 55 of about 100 writes were lost without the fix. In four with it, none was.

**Cost.** A drain waits for its successors to fetch what was written while they warmed: for 30 s at most, for 4 s if one says nothing, and not at all for one that is suspect.
That fetch is unpaced, as the fill is that it replaces. A flush is refused meanwhile, as it is in the joint view, and tombstone GC is put off.
On a link of 90 to 130 Mbit/s that all servers and clients shared, a drain of 80 MB under writes took 13 to 26 s, against 11 to 22 s before. One run on busy cores took 49 s, against 29 s.
No format changes. Two fields have a new use: `Out` in a `List` or `Fetch`, and `Partial` in an `IsInstalled`. Older builds ignore both, so a handover to or from one is as it was.

The untraced losses were looked for again at `687744e7`, with 16 shards and a link of 30 Mbit/s. In 14 runs the two members were lost 2 to 7 s into the drain, under writes. In 14 more they were lost before it, with no clients. No name went back to before a write that had been acknowledged a second earlier.

**What is left.** Neither side's part outlasts a restart, which [a late merge makes up for](restarted-successor-stays-behind.md). A successor [with a full disk, or a source that can't read a value](full-successor-stays-behind.md), gave up.
A write that a successor misses after it has caught up may be on the other two alone, as any write may be.

**Tests.** `TestASuccessorThatIsBehindKeepsTheLastCopy`, `TestALeaverKeepsItsCopyUntilItsSuccessorHasCaughtUp` and the others in the simulator's `behindkeeper_test.go`, and `reconfig/successor_test.go`, with three planted bugs.
