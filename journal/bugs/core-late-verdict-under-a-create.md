# A late verdict made a put's coordinator store its value under a create

**Fixed.** Wrong answer. Found by the outside review.

**How it showed.** By reading, and then in a script. An acceptor's verdict is held up for a whole tombstone GC, and the acceptor is replaced or loses the value in a crash.
The coordinator was then the first member to store the put, below the tag at which an update may create the object.

**Cause.** `accepted` trusted the acceptor's check of `missedByGC`, which was made before the GC.

**Fix and cost.** As for [a late value](core-late-store-under-a-create.md). The verdict is ignored, and the put still succeeds once the acceptor says that it has synced the value.

**Test.** `TestALateVerdictStoresNothingUnderACreate` and `TestAPutUnderTheFloorSucceedsOnceAMemberHasSyncedIt`, in package `register`.
