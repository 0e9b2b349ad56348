# `recover` started shards empty while the server with their last copies was paused, and that server then deleted them

**Fixed.** Lost data. Found by the outside review.

**How it showed.** Two of three servers died. The survivor handed its copies on as orphans, and was taken away. Their keeper was paused for 3 s while the operator recovered. The command exited 0, and 120 of 120 objects were gone.

**Cause.** No view names the keeper of an orphan, so the recovery didn't wait for it. On waking it asked whether the shard had a quorum, and took the new, empty members' answer as proof that its copy wasn't needed.
A former member, a newcomer and a set-aside disk were dropped on the same evidence.

**Fix.** Two rules, of which only the second is needed for safety.

1. A keeper tells every server which shards without a quorum it keeps. `recover` refuses while such a keeper is down and not named, unless another server has a stray copy of those shards, as after a drain (`node/keepers.go`).
2. A copy that a recovery has left out is *overruled*, which its age shows, since only a recovery makes a configuration's number leap. Its server reads each of its objects as a client would.
   Unless the shard has that version or a later write, it writes the value as `lost+found/NAME.VERSION`, and logs that. Only then may the copy go (`rescue/overruled.go`).

Putting the values back under their own names would change objects outside any write, long after the recovery. Keeping the copy for ever would keep its server out of the shard, and from ever being drained.
Ordinary reads and writes need no new message, record or argument for safety, and work beside older builds.

**Cost.** After a recovery, each stray copy costs a read of each of its objects, and its server can't join that shard or end a drain until then. `lost+found/` may get deleted objects from an old copy.
`recover` may refuse where it didn't, and takes the id of a keeper as one of the lost.

**What is left.** A later plain write counts as overwriting, even if the application made it because the value was missing. A warm-up that a crash cut short is still dropped at the next start.
If the shard loses its majority again before an overruled copy has been gone through, and that copy is then handed on, a merge may take its objects for deleted.

**Test.** `TestARecoveryWaitsForTheKeeperOfAnOrphan` and the five `TestAnOverruled...` scenes in the simulator, with five planted bugs. `TestARecoveryLosesNothingOfAPausedKeeper` runs real servers.
