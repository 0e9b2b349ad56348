# A restore lowered versions, which users fence with

**Fixed.** Wrong answer. Found by the outside review.

**How it showed.** After a restore into a new cluster, a lock that was taken with `IfAbsent` had a lower version than its last holder's in the old one.
If the old cluster's clock was ahead, so had every restored object.

**Cause.** Versions rise across a deletion because each shard has a floor above its collected tombstones. A new cluster's floor is zero, and so is that of a shard that `recover` starts empty.

| option | verdict |
| --- | --- |
| restore each object just above its old version | It misses the names that the backup lacks, and locks are mostly absent. A create above a tag that it hasn't read could also overwrite a plain write |
| set the floor at `init` | It misses `recover`, and a wrong clock at `init` would stop every write |
| **raise every shard's floor before the first write** | Chosen |

**Fix.** A backup records the cluster clock at its end. The restore has every member of every shard raise its floor to that time, or to [the present](restore-soon-after-stop-lowers-versions.md) if that is later,
which covers what a cluster with a right clock gave out after the backup. There is no new protocol: each shard makes one tombstone of that time, and [collects it](../tombstones.md) (`reconfig/floor.go`).

A floor is never ahead of the clock, since clients could then write nothing. If the new cluster's clock is behind the backup, the restore waits for up to `--wait`, or else writes nothing and says why.

**Cost.** A restore needs an administrator's token, every member of every shard, and one handover for each shard. With 2,048 shards on three cores that added 14 s, in one run. No call of a client failed meanwhile.
`--allow-lower-versions` skips it all, for those who don't fence.

**What no restore can know:** versions that the old cluster gives out once the restore has begun, or gave out after the backup by a clock that was ahead.
A name that applications use in the new cluster *before* the restore has that cluster's versions until it is deleted, and [the restore then waits for its tombstone to go](restore-lowers-used-names.md).

**Test.** `TestARestoreLowersNoVersion` and `TestARestoreFromAFastClusterLowersNoVersion`, in `test/faults`.
