# An upgrade took an old disk for proven

**Fixed.** Wrong answer. Found by a tester of the core.

**How it showed.** A write reached two members, and both were killed. One got its disk of a while before, and was started as a new build, beside the member that had missed the write. The overwritten value was read.

**Cause.** Older builds keep [no witness](../old-disks.md). So the first start of a new one counted as proven if the vote file named the disk's last start, which any snapshot from that start matches.

**Fix.** The vote file also has the times of the latest writes, and a member handles no write until the time bound on its disk covers it. So a write beyond the bound shows that the disk has gone back, and it then catches up (`Config.VotesOutrunDisk`).
The bound runs up to 4 s ahead, which left [a smaller bug](upgrade-trusts-slightly-old-disk.md). Since its fix, this check is only a guard on the operator's word.

**Cost.** Seldom, an honest disk catches up too. That would have been so in one simulated seed of 5,347, where a member first heard of a delete from a tombstone GC.

**Tests.** `TestAnUpgradeDoesNotProveAnOldDisk` and `TestAnUpgradedServerServesBesideADeadOne`, on real servers whose files in memory are made to look like an older build's.
