# A disk that has caught up can still be set aside for its past

**Open,** in the cases under "What is left". Crash or hang. Found by a tester of the core.

**How it showed.** In a simulation, a disk goes back unknown to its shard's members, and catches up. A member dies. Only then does the disk meet a server that had seen it get further, and it is set aside.
The shard is left with one member, and needs `recover`. Nothing is lost, since a set-aside disk is kept.

**Cause.** A ledger holds a mark against a disk even once [a catch-up](../old-disks.md) has given back all that the disk had lost.

**First fix.** It covers the case in which that server has no seat in any shard. Before its first vote after a catch-up, a disk saves the number of that start, and from then on tells it in each greeting. A peer that has no seat drops a mark from an earlier start (`Ledger.Forgive`).
A mark from that start or a later one counts as before, so a later rollback is still refused. That costs one more entry in the ledger, and a field in the greeting, which older builds ignore.

**Second fix.** Any other peer still refuses the link, but the disk puts off its own retirement (`Node.OutlastsRefusal`). The refusal now carries the peer's mark. The disk stays if it had lost that mark by its catch-up,
the peer shares no shard with it, and one of its shards has no quorum in reach without it. Nobody admits more than before: the run is one in which that link is cut, which the models of a catch-up allow.
The peer refuses again at each handshake, so the disk is set aside once its shards can spare it.

**Cost.** Meanwhile the two servers have no link, and that peer can't join the disk's shards in the dead member's place.

**What is left.** The disk still gives itself up in the end, which to its shards is one death. It does so at once if it has lost two or more starts, since that mark looks the same as one against a machine that was resumed with its memory, which must stop.
So it does if it has missed deletes, if the catch-up left a member out, or if it has not yet noticed the other member's death.

**Tried.** Letting every peer forgive. That [let two twins take one seat](member-forgives-twin.md), and was undone for peers with a seat.

**Tests.** `TestADiskThatHasCaughtUpKeepsAVoteThatIsNeeded` (`-full`), on real processes. In the simulator, `TestAMemberOfAnotherShardCostsNoVoteOfADiskThatHasCaughtUp` and `TestADiskThatHasLostAStartAndCaughtUpStaysUntilItCanBeSpared`.
`TestADiskThatHasLostTwoStartsAndCaughtUpStaysWhileItIsNeeded` shows the first case that is left, and is expected to fail.
The first fix has `TestADiskThatHasCaughtUpIsNotRefusedForItsPast`, `TestADiskThatGoesBackAfterItsCatchUpIsRefused`, and a planted bug.

**The excused member's case did not show,** by a slip. If nothing is left to sync, `catchUpIsSynced` runs `wakeShards` within itself. The inner call clears `excused`, and the outer one then notes a complete catch-up, so a peer with no seat forgives the disk.
With `!muted && !c.allWorking` as the last condition there, the same scene set the disk aside. That change was not kept: it would widen this bug, and was not soaked.
By reading, the slip risks no answer. The disk already votes on the operator's word, and a peer with no seat that forgives it knows as much as a new server.
