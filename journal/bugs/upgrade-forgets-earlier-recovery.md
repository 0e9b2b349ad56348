# A recovery from before an upgrade didn't count, so a second one undid an add

**Fixed** before any release. Lost data. A tester found it in the first form of [the rules of recovery](../eras.md), on real processes.

**How it showed.** As [the older bug](second-recover-undoes-writes.md), if `a7246072` had made the first recovery.

**Cause.** That release recorded none, so the two copies looked alike.

**Fix.** A member goes by the source's age, if that is known. Elsewhere, a write in a copy that may have been left out gives way to an update that is shown to be later.
To derive the record from the configuration's number was rejected: a busy shard passes those marks unaided, and its members would then disagree.

**What remains.** What the older release has already mixed in one orphan stays mixed. An orphan that takes in both sides of its recovery may serve a put that was given up, where no update followed.

**Tests.** `TestAPutThatAnOlderReleaseGaveUpUndoesNoLaterAdd`. `TestDisksThatAnOlderReleaseRecoveredOpenWhole` upgrades such disks.
