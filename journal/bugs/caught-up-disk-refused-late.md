# A disk that has caught up can still be set aside for its past

**Open.** Crash or hang. Found by a tester of the core.

**How it shows.** In a simulation, a disk goes back unknown to its shard's members, and catches up. A member dies. Only then does the disk meet a server that had seen it get further, and it is set aside.
The shard is left with one member, and needs `recover`. Nothing is lost, since a set-aside disk is kept.

**Cause.** A ledger holds a mark against a disk even once [a catch-up](../old-disks.md) has given back all that the disk had lost.

**What is fixed.** Only the case in which that server has no seat in any shard. Before its first vote after a catch-up, a disk saves the number of that start, and from then on tells it in each greeting. A peer that has no seat drops a mark from an earlier start (`Ledger.Forgive`).
A mark from that start or a later one counts as before, so a later rollback is still refused. That costs one more entry in the ledger, and a field in the greeting, which older builds ignore.

**What is open.** The disk is still set aside late if the peer has a seat in any shard, as most servers do. So it is if the peer's mark is from a start that the disk has lost altogether, if the peer runs an older build,
if the catch-up left out an excused or an older member, or if another of its copies then proves to have missed deletes. To the peer, a lost start looks like a twin that has taken over, and to admit both would risk answers.

**Tried.** Letting every peer forgive. That [let two twins take one seat](member-forgives-twin.md), and was undone for peers with a seat.

**Not tried.** Refusing such a disk only in the peer's own shards, or putting the refusal off until the disk's shards can spare it. Neither has been modelled.

**Tests.** `TestAMemberOfAnotherShardAdmitsADiskThatHasCaughtUp` in the simulator, an expected failure, shows the peer with a seat. `TestASpareAdmitsADiskThatHasLostAStartAndCaughtUp` shows the lost start. The case of missed deletes has no test.
The fixed case has `TestADiskThatHasCaughtUpIsNotRefusedForItsPast`, `TestADiskThatGoesBackAfterItsCatchUpIsRefused`, and a planted bug.

**The excused member's case did not show,** by a slip. If nothing is left to sync, `catchUpIsSynced` runs `wakeShards` within itself. The inner call clears `excused`, and the outer one then notes a complete catch-up, so a peer with no seat forgives the disk.
With `!muted && !c.allWorking` as the last condition there, the same scene set the disk aside. That change was not kept: it would widen this bug, and was not soaked.
By reading, the slip risks no answer. The disk already votes on the operator's word, and a peer with no seat that forgives it knows as much as a new server.
