# A restore made unrelated objects expire seconds late

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** Of 10,000 locks that were taken just before a restore, the last went 2 to 4 s after its time, and not within one.

**Cause.** [During a restore](restore-blocked-by-failing-conditions.md), a proposal with no version doesn't keep its object's tombstone. That test compared two tags, and for the name of a promise both were zero.
So the promise of every undecided object was collected. Its ballot then looked open, and its expiry needed a round of Paxos.

**Fix.** The exception applies only to a name for which such a proposal was noted. It costs nothing.

**Test.** `TestARestoreKeepsThePromiseOfAnUndecidedObject`.
