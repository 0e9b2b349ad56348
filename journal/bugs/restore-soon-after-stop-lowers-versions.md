# A restore that began within 12 s of the old cluster's stop lowered versions

**Fixed.** Wrong answer. Found by a tester of the operator's tools.

**How it showed.** A script stopped the old cluster, restored, and started the applications. A lock's first holder in the new cluster had a lower version than its last in the old one.

**Cause.** [The floor](restore-lowers-versions.md) was raised only to 12 s ago, to spare writes that may still be retried. A conditional create is dated at the floor, and not at the present.

**Fix.** The floor is a second after the restore began, and the restore waits for that time to pass.

**Cost.** A restore takes 1.5 s longer. In a cluster that is in use, a write that was already slow when the floor rose may end as unknown, as it could with a fresh backup before.

**Test.** `TestARestoreLowersNoVersionFromAfterTheBackup`, in `test/faults`.
