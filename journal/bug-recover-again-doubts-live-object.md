# A merge that began again left live objects in doubt

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** In a scripted merge. The first attempt took in a disk's ballots, which come before their objects, and stalled. The second left out an object that the first would have kept, and saved it in `lost+found/in-doubt/`.

**Cause.** [The merge](bug-recover-undeletes-just-updated.md) took those ballots for the whole copy's own.

**Fix.** A merge that follows another from the same source inherits what the copy had before that, unless the copy has had a later proposal since.

**What is left.** That is kept in memory. If the target restarts in the middle of a merge, or another source has brought the same ballot without the value, the object is still in doubt: it is saved, and `recover` names it.

**Cost.** None was measured.

**Test.** `TestAMergeThatBeginsAgainJudgesAsItWouldHave`.
