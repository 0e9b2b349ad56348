# A place of 20 MiB was refused as over 32, and its watch ended

**Fixed.** Wrong answer. Found by the outside review.

**How it showed.** A scene was deleted and another written, while the watcher's server stalled for 0.4 s. `GetPlace` and the watch failed as invalid, which is final.

**Cause.** The mirror counts a new object when it is hinted at, and a deleted one until it has been read. That sum was taken for the place's size. The count of objects could overshoot likewise.

**Fix.** The mirror only raises a doubt, during which nothing more is followed or read. A quorum's index decides, without objects that are overdue. An index is no snapshot, so "too large" takes two, one after the other.

**Cost.** Such a change of scene reaches watchers a round trip later, and a refusal comes two later.

**Test.** `TestAChangeOfSceneWithinTheLimitsEndsNoWatch`, in `internal/frontend/watch`.
