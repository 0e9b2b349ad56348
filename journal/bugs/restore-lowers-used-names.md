# A restore lowered the versions of names that were just used in the new cluster

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** The backup's names were updated and deleted in the new cluster, and the restore followed at once. Restored objects then had lower versions than they had had in the old cluster.

**Cause.** The restore creates each object with a conditional write. An update's version is made from the one before, here a tombstone that was dated from the new cluster's old floor.
[Raising the floor](restore-lowers-versions.md) collects such tombstones, but not while their objects' updates are on record, which is for some ten seconds.

| option | verdict |
| --- | --- |
| Follow the create with a plain put | It could overwrite an application's write |
| Let a create leap from an old tombstone to the floor | It could pass a plain write that it hasn't seen, which only the tombstone's collection rules out |
| Wait until no shard has a tombstone under the floor | One lock in steady use would block every restore into a running cluster |
| **Wait for each of the backup's own names** | Chosen |

**Fix.** The restore reads each name first. While it finds a tombstone under the floor, it raises the floors again, every three seconds, since that collects. If the tombstone changes meanwhile,
an application has written the name during the restore, and that is kept as any such write is. If it outlasts `--wait`, the restore stops and says so.

**Cost.** One more read for each object, except with `--existing keep` or `overwrite`. A restore that meets such a name takes 10 to 15 s longer, and makes a few more handovers of each shard.
An object that the restore *keeps* has the version that the new cluster gave it.

**Test.** `TestARestoreLowersNoVersionOfANameThatWasJustUsed` in `test/faults`, and `TestNothingIsCreatedOnATombstoneUnderTheFloor`.
