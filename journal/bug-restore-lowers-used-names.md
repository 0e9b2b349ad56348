# A restore lowers the versions of names that were just used in the new cluster

**Open.** Wrong answer. Found by a tester of the fixes.

**How it shows.** The backup's names are updated and deleted in the new cluster, and the restore follows at once. Restored objects then have lower versions than they had in the old cluster.

**Cause, by reading.** The restore creates each object with a conditional write. An update's version is made from the one before, here a tombstone that is dated from the new cluster's old floor.
[Raising the floor](bug-restore-lowers-versions.md) doesn't wait for that tombstone to be collected.

**To try.** Have the restore wait until no tombstone under the floor is left. A second, plain put would raise the version too, but could overwrite an application's write. Neither has been tried.

**Test.** `TestARestoreLowersNoVersionOfANameThatWasJustUsed`, which is expected to fail.
