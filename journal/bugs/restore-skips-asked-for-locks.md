# Failing conditions kept deleted locks under a restore's floor

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** Clients kept sending `SET name 1 XX` for 100 deleted locks that the backup lacked. The restore exited 0, and each lock was then taken with a lower version than the old cluster had given out.

**Cause.** [The wait for old tombstones](restore-lowers-versions-after-kill.md) passed over any object with a recent proposal, even one that had no version.

**Fix.** It waits for those too, and so asks for the collection that [moves them up](restore-blocked-by-failing-conditions.md). No lock was then lower, in three runs.

**Cost.** Such a restore took 8 to 16 s.

**Test.** `TestAFloorIsNotRaisedOverALockWhoseRenewalsFail`.
