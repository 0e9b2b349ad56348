# An heir with an old disk brought deleted objects back

**Fixed.** Wrong answer. Found by an outside tester, on real processes.

**How it showed.** The last member returns with an old disk, and a keeper has a whole, later copy. After `recover`, all 1,500 deleted objects could be read.

**Cause.** Only an orphan dropped what its source had collected.

**Fix.** Any heir does whose floor is under a whole source's `Collected`. It remembers that if a partial source raises its floor first. [Levelling](../eras.md) brings the same to the other heirs.

**Test.** `TestAnHeirWithAnOldDiskDropsWhatWasDeleted`.
