# A second `recover` undid an add that its survivor had

**Fixed.** Lost data. Found by an outside tester, on real processes.

**How it showed.** A recovery takes an object back from 100 to 10, while the keeper of an orphan sleeps. An add gives 15. The shard loses its majority again, and the keeper is started. After the second recovery the object was 100, and nothing was saved.

**Cause.** A merge kept the higher tag. An update keeps the time of its base, so it loses to a put that was given up.

**Fix.** Each copy [records its latest recovery](../eras.md). If two copies differ in that, the earlier one's values go to `lost+found/`, whichever is the target.

**Tests.** `TestASecondRecoveryUndoesNoUpdateWithAGivenUpPut` on real processes, `TestAPutThatARecoveryGaveUpUndoesNoLaterAdd`, the seeds of `TestRecoveryAfterRecovery`, and `NO_ERAS` in `spec/eras.pml`.
