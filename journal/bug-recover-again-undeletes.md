# An orphan that restarted in a merge could bring a deleted object back

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** In a scripted merge. An orphan had an object from an old disk. A whole copy had the proposal of its delete, and a later promise. The orphan took those in, and restarted before the object's page. The next attempt kept the object.

**Cause.** The promise passed for the orphan's own, and so for [an update that the whole copy had missed](bug-recover-undeletes-just-updated.md).

**Fix.** The orphan stores that promise only with the object's page, as [a whole copy does with a proposal](bug-recover-again-doubts-live-object.md).

**Cost.** Those promises wait in memory. They have no values.

**Test.** `TestAnOrphanThatRestartsInAMergeUndeletesNothing`.
