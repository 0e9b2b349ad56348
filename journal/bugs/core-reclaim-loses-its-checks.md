# An interrupted reclaim turned off the checks of the next one

**Fixed.** Wrong answer. Found by the outside review.

**How it showed.** By reading, and then in a script: a voted-out copy that had missed a tombstone GC consented to take its seat back, with a value that had been deleted.

**Cause.** A change of view ends a reclaim only after the new view has begun. The timer that allows another try was therefore set in the new view, and cleared `reclaiming` under that view's own reclaim.
The checks for a missed GC and for damaged values run only while that flag is set.

**Fix.** A reclaim whose view has ended sets no timer. The other gathers do nothing when they are interrupted, or keep their state by view. It costs nothing.

**Test.** `TestAnInterruptedReclaimLeavesTheNextItsChecks`, in package `reconfig`.
