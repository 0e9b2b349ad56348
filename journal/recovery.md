# What `recover` must know before it acts

**The problem.** A forced view overrules every other, and the server that is asked makes it from its own. If that one is old, the servers that
the shard has since moved to drop their newer copies. On a real cluster, [11 objects of 20 went back](bugs/earlier.md#recover-threw-away-data-that-a-stopped-server-still-had).

| option | |
| --- | --- |
| Only tell the operator to start every survivor first | Not enough: one slip loses data that nobody accepted losing. Kept as advice |
| Refuse while a server that holds a shard is neither running nor named (`55904a8`) | Too little alone. Asked again just after that server started, it lost 7 to 11 objects of 20, in 4 runs of 4 |
| And wait a fixed time after any server starts | The window was under 0.7 s, but this would make data depend on a clock. Not built |
| **And first hear the views of every running server** (`ecce1b4`) | Chosen. All 20 objects were kept in 4 runs of 4, after a wait of 0.3 to 0.5 s |
| Merge an overruled copy into the recovered shard when it returns | The only one that also saves a newcomer nobody has heard of. But values would change long after the recovery, outside any write, and it needs a safety argument of its own. Not built |

**The cost.** An unrelated server that is down must be started, or named as lost, before any shard can be recovered. One that gossip calls
running but that doesn't answer makes `recover` refuse, and name it.

What only a stopped server has, of which no running server ever heard, is [saved under `lost+found/`](bugs/known-recover-drops-orphan.md) when it returns.

## Using everything that survives

**The problem.** `recover` looked only at members. It [discarded](bugs/earlier.md#recover-discarded-the-copies-of-newcomers-and-leavers) a running newcomer's whole copy, and could not read a set-aside disk.
And a shard without a majority can't reconfigure, so a drain of its survivor waited until the notice ran out and the machine was taken away with the last copy.

| option for the recovery | |
| --- | --- |
| Name every holder in the forced configuration | No new messages. But all of them must be its only majority, which fits four holders at most. A set-aside disk can't be a member, and an old copy would bring deleted objects back. Not built |
| Merge stray copies into a member as soon as a shard looks lost | Saves the operator a wait, but lets the failure detector change a voting copy, perhaps with data from an overruled history. Not built |
| **Take a census, merge into one heir, and then force** | Chosen. Nothing is overruled until every known copy is in the heir's |

| option for the drain | |
| --- | --- |
| Wait for ever, as before | Honest, but the machine goes anyway |
| Recover automatically | Turns a partition into two histories. Never |
| Hand on the seat too: the new server answers Paxos and the fill in the survivor's name | The only one that loses nothing when one dead member returns. It needs an exclusive, durable transfer of an acceptor's state along a chain of servers, and a safety argument of its own. Not built |
| Hand on the data as an orphan, and exit 0 once the majority has been away for 15 s, or a minute if most regions are dark | Built first, and rejected in review before it landed. Two members that drain during a long partition would both exit 0, and the shard would need a recovery though no server had died. The simulator could pass only by not wiping such a server |
| **Hand on the data as an orphan, and keep the vote** | Chosen. Exit 0 still depends on no timeout, and the data survives the kill at the end of the notice |

The copying is a plain walk of the source, a page at a time, rather than the `pull` of a handover. A pull compares digests of two live copies, and needs a source that votes.
A set-aside disk has neither. The walk sends the whole shard, which an empty orphan needs anyway. Its speed on large shards has not been measured.

**The cost.** The drain of a surviving member doesn't end by itself. Tooling that waits for exit 0 with no time limit waits for the operator's decision.

**Two traps.** An old disk holds values whose tombstones have been collected. The heir can recognise those by its horizon, but only if it had the whole shard: to a partial copy, every old
object looks deleted. So partial copies carry no fence, and when only they and an old disk survive, deleted objects may return. The promise allows that, since only the lost servers knew of the delete.
An old orphan that takes in a whole copy drops such values ([a bug](bugs/earlier.md#an-old-orphan-brought-deleted-objects-back-in-a-recovery) until it did). The other trap is that the survivor's own answer
can complete the quorum that lets its orphan go. [The model](../spec/orphan.pml) loses the copy unless that answer cancels the handoff, and a new handoff cancels the orphan's count.

## An orphan is as old as its oldest source

**The problem.** An orphan took the age of its newest source. If an old disk and a newer partial copy met in one, it passed for new, and a whole survivor then took the old disk's deleted objects from it.
The promise excuses only what the lost servers alone knew, so this [broke it](bugs/earlier.md#a-recovery-brought-back-what-a-survivor-knew-to-be-deleted).

| option | |
| --- | --- |
| Ignore ages, and drop any version below `Horizon.Collected` that a whole copy lacks | The simplest. But an update may create an object on top of a tombstone that is just being collected, under a tag that low. A survivor that had missed that write would drop it |
| Refuse to merge copies of different ages | A drain might find no target, and the copy would be lost |
| Keep an age for each object | Exact, but it needs a new field on the disk. Not built |
| **Keep the age of the oldest source, until a whole copy's fence has vouched for the orphan** (`c25c806`) | Chosen. `spec/salvage.pml` has the old rule as a planted bug |

**What is left.** Such a created object is [told by its update's ballot](bugs/recover-drops-created-object.md) where ages can't tell.
A stand-in that is the heir remembers only in memory that it has taken in a whole copy. If it restarts in the middle of a recovery, unnoticed by gossip, an old disk can still bring objects back.

**A whole copy's fence outlives a partial copy's collection.** An orphan that took in a newer partial copy first used to refuse the whole copy's fence, so a later, older disk could undelete.
It now takes the fence with that copy's `Collected`, as it does in the other order (`TestAFenceIsNeverPairedWithAPartialSourcesCollection`).

**What a merge takes for deleted still goes to `lost+found/`,** if it is on a set-aside disk of a recovered shard. That is meant. The merge only infers the delete, and the folder is what is left if it is wrong.
The promises say that the folder may get deleted objects, and the runbook says it where they would be put back.

## A merge that takes over a minute

A server gives any request one minute, and `recover` allows fifteen, so it was suspected that a long merge could never finish. It can. At the minute's end the server answers "unavailable", which the client
repeats on the same connection for as long as its caller waits. The heir has gone on merging meanwhile, and [keeps its place](bugs/recover-retry-skips-merge.md) for the same requester, [even in a source that changes](bugs/recover-never-ends-beside-handoff.md). Only the census is taken again.

## A disk that a later build wrote

A large commit may now spread its values over several segments. `0160ef0` reads a set-aside disk's values only from the segment of the commit's last frame. So its `recover` does skip the others, if no checkpoint covers that commit.
That takes a server that was put back to that build, which no upgrade does, and can't be mended from here. Run `recover` with the newer build. `TestRemainsHaveEveryValueOfALargeCommit` finds one value of eight with the old check.
