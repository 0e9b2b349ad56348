# A successor that is behind when its shard loses its majority never gets the leaver's latest writes

**Open.** Lost data, after two members of three are lost just after the third has handed over. Found by a tester, in what [an earlier fix](bug-consent-refuses-last-copy.md) left.

**How it shows.** Three servers have 16 shards, on a link of 30 Mbit/s. One drains, a fourth joins, and clients write while it copies. The other two are then frozen and wiped, and so is the leaver 20 s later.
After `recover`, 22 to 29 names had gone back in four runs of twelve, on a busy machine, with a build that logged each view and pull. (The unchanged build lost 30 names in one run of nine, and one name in one of 32; those were not traced.)
In each of the four they were all in one shard, in which the successor had just been installed.

**Cause.** A configuration is installed once a majority of it is filled, and the two members that stay are such a majority. That cancels the successor's fill. It lacks the writes since its warm-up's listing until
anti-entropy has run, which reads only from members. If those are lost first:

- In one of the four runs, the leaver had not been released, and still had the writes. But it offers its copy to no server with a seat (`keepersFor`), and answers no pull once it has none itself.
- In the other three, the two members had released it (`countInstalled`), and it dropped its copy 0.6 s after the installation. The writes were then on those two alone, as any write may be.

In a joint view the successor's fill does turn to the leaver, and those shards lost nothing.

**What was considered, and not built.** The successor could pull from the leaver, as [a newcomer that has consented does](bug-consent-refuses-last-copy.md). But that pull ends before the copy votes, and this one would not.
The members may only be cut off, and may have begun a round of tombstone GC, which relies on no version below the floor being left on a minority. The leaver may have an unfinished write that no member has.
So it needs a change of the protocol, and a model. It would also mend only the first case. For the second, the leaver must keep its copy until a successor that is up has caught up, which makes every drain wait for that.

**Tests.** `TestASuccessorThatIsBehindKeepsTheLastCopy` and `TestALeaverKeepsItsCopyUntilItsSuccessorHasCaughtUp` in the simulator.
