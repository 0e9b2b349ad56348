# After a `recover` that only ended a wait, a named server that returned threw its copy away

**Fixed.** Lost data. Found by a tester of the operator's tools.

**How it showed.** A write was on two disks. One went back in time, and waited for the other, which the operator named as lost. That server was replaced, and later returned. It dropped the write's last copy, and saved nothing in `lost+found/`.

**Cause.** A copy knows that it is [overruled](known-recover-drops-orphan.md) by the leap in its shard's configuration numbers. To end a wait forced no view, so the named server took itself for a member that had been replaced in the usual way.

**Fix.** If a shard has no quorum without the named servers and the copies that are catching up, `recover` forces a view of all its other members (`restsOnOldDisks`).
Unlike in a lost shard, no copy is woken by that: each still catches up from the rest. With a quorum of proven disks, every acknowledged write is on one of them, and nothing is forced.

**Cost.** Such shards count as recovered. If a named server returns, `lost+found/` may also get objects that have been deleted since.

**Test.** `TestEndingAWaitSavesWhatTheNamedServerBringsBack`, in `test/faults`.
