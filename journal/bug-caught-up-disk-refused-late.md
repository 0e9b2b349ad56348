# A disk that had caught up was still set aside for its past

**Fixed.** Crash or hang. Found by a tester of the core.

**How it showed.** In a simulation, a disk went back unknown to its members, caught up, and let a drain end. A member died. Only then did it meet a relay that had seen it get further, and was set aside.
The shard was left with one member, and needed `recover`. Nothing was lost, since a set-aside disk is kept.

**Cause.** A ledger held a mark against a disk for ever, even once [a catch-up](old-disks.md) had given back all that the disk had lost.

**Fix.** Before its first vote after a catch-up, a disk saves the number of that start, and from then on tells it in each greeting. A peer that has no seat drops a mark from an earlier start (`Ledger.Forgive`).
A mark from that start or a later one counts as before, so a later rollback is still refused. At first every peer did so, which [was not safe against twins](bug-member-forgives-twin.md).

**Cost.** One more entry in the ledger, and a field in the greeting, which older builds ignore.

**What is left.** Such a disk can still be set aside late, which to its shards is a death. That is so if the peer has a seat in any shard, if its mark is from a start that the disk has lost altogether, if the peer runs an older build,
if the catch-up left out an excused or an older member, or if another of its copies then proves to have missed deletes. To the peer, a lost start looks like a twin that has taken over, and to admit both would risk answers.

**Tests.** `TestADiskThatHasCaughtUpIsNotRefusedForItsPast` and `TestADiskThatGoesBackAfterItsCatchUpIsRefused`, and a planted bug.
