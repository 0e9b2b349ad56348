# A tombstone GC that was outbid kept the next from beginning

**Fixed.** Slow collection. Found by the simulator, in seed 17000007659 at `b9b18c42`.

**Cause.** A round gave itself time for its successor's fill, a second for each page of names, as soon as it proposed. If the proposal failed it waited all that time, and so did any write-off that needed a fence.

**Fix.** It takes that time only once the view has changed.

**Test.** `TestAFailedGCOfALargeShardDoesNotWaitForAFill`.
