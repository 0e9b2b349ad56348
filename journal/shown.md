# A space that survives a region shows only what two regions hold

## The problem

Writes [waited for two regions](far-copy.md), and reads didn't. So a read could return a value that the home's loss then undid, which [a tester showed](bugs/read-shows-write-that-home-loses.md). The conditions excused it. But a value that goes back desyncs a world, whether or not its writer was answered.

## Options

| option | verdict |
| --- | --- |
| every read asks the far copy | Simplest. Every read takes 40 ms, and a cut-off home reads nothing, so the home would be pointless |
| return the last version that two regions hold | Hot reads would stay at 1 ms. But another member may have heard from the far copy first, and shown the newer one. So a quorum must store a mark before any answer, each copy must keep two values, and a restart must keep both. That changes the disk, handovers and updates. Not built |
| compare each changed shard with the far copy twice a second | The prototype. A busy shard's digests always differ, so it lists its names across regions all the time, and a write stays slow to read for up to a second |
| **remember the exposed names, and ask about each** | Chosen. One comparison is needed only when a copy starts, or takes its seat |

## The rule

A version is *safe* once a quorum, and members in two regions, have held it or a later one. Until then it is *exposed*, and an answer that shows it waits as its write does.

- Reads, long polls, snapshots and replays all pass `node/shown.go`.
- A listing reads each exposed name. A watcher is sent a value once it is safe, and an index agrees to no exposed delete.
- A place needs no list of names. Commits leave its proposal only when two regions have stored them, and the votes tell of the rest. A read waits only for commits that touch the names which it covers.
- **The expiry of a safe version may be shown,** since the far copy would make the same delete. Otherwise a cut-off home could read no object, listing or place with a time to live.
- A shard that lies in one region, as after a recovery, takes no writes and shows what it has.

## What the first plan missed

- **Two regions are not enough with five copies.** A version on two members may be dropped by a handover, and be written back at home later. So the background check asks for a quorum too.
- **A listing could name an unsynced version.** The source synced, and then listed what had come in meanwhile. In these spaces it now syncs again before it answers.
- **A bound on the list would be wrong.** The prototype forgot everything at 65,536 names, so a mass expiry in a cut would have stopped all reads. The list is no longer than the shard's index.
- **An unknown region is not the home's.** The prototype skipped the wait unless the view was known to lie in two regions. After a restart behind a cut, it isn't.
- **Hot objects are the ones that a cut leaves exposed,** and their readers would fill the admission limit. A member that hears no second region turns such a read away, and it then waits under the limit for stopped shards.

## The cost

In the simulator, with 40 ms to the far copy:

| read at home | before | now |
| --- | --- | --- |
| of an object that is written every 5 ms | under 15 ms | 40.5 ms, and at most 55 |
| through its writer's server, after the answer | under 15 ms | the same |
| through any other, from 130 ms after the answer | under 15 ms | the same |

- Each member at home that didn't coordinate a plain write asks about it, in two small messages. Writes of one object within 50 ms share those.
- Watchers hear of a write a round trip later. A read is hedged later by the far copy's timeout.
- An object whose write was under way when the home was cut off can't be read until the heal, and nor can a listing or a place that includes it. A far copy's death holds such reads up for as long as writes.
- What a copy knows of plain objects is not on its disk. During a cut, a restarted member or a newcomer takes a neighbour's list, if that has at most 256 names. If all of a shard's members at home restart together then, it reads nothing until the heal. To save the list with a digest of the rest would cover that, and wasn't built. A place loses only what was still in its proposal.

## What is left

A recovery adopts the far copy's proposal for a place, even if it was never chosen, and it may renew what the home has shown as expired. So a far copy sequences no place. With five copies that [took a further rule](bugs/unchosen-renewal-outlives-home.md).

## Checks

- `spec/shown.pml` has 32,941 states, and five planted bugs are caught.
- The simulator's oracle now requires disks in two regions for every answer: reads, listings, indexes, followed values, snapshots and replays. After the home is destroyed, an heir must have each. Ten bugs are planted.
- `TestNoAcknowledgedWriteIsLostWithItsHome` used to leave out the reads of unacknowledged writes. It now checks the whole history, on real processes.
