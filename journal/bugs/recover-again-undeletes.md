# An orphan that restarted in a merge could bring a deleted object back

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** In a scripted merge. An orphan had an object from an old disk. A whole copy had the proposal of its delete, and a later promise. The orphan took those in, and restarted before the object's page. The next attempt kept the object.

**Cause.** The promise passed for the orphan's own, and so for [an update that the whole copy had missed](recover-undeletes-just-updated.md).

**Fix.** [A promise no longer shows that an object is live](recover-undeletes-from-cut-off-collector.md). The object is left in doubt, as it is without the restart.

**Cost.** None beyond that rule's.

**Test.** `TestAnOrphanThatRestartsInAMergeUndeletesNothing`.
