# A place of 9,900 objects was refused as over 10,000

**Fixed.** Wrong answer. Found by a tester of the clients.

**How it showed.** A thousand objects expired, a thousand others were written, and the place's watch ended for good.

**Cause, fix and cost.** As for [the place's bytes](loop-place-too-large.md): the mirror still counted objects that had gone, and now only a quorum's index decides.

**Test.** `TestAChangeOfSceneWithinTheLimitsEndsNoWatch`, in `internal/frontend/watch`.
