# Snapshots that were too large were read whole before they were refused

**Fixed.** Crash. Found by an outside tester.

**How it showed.** One client kept 64 snapshots under way, each of 128 objects of 1 MB. A server passed 2 GB within seconds.

**Cause.** A snapshot read and copied all its values at once, and checked their size last. Admission weighed only the request's own bytes.

**Fix.** A snapshot reads as much at a time as its reply seems to have room for, and stops once it has found too much. Snapshots and pages of over 8 KiB take turns in a budget of 128 MiB, of which one subject may have 16.

To refuse by the sizes in the copy's index would be simpler, but wrong. That copy may have missed the commit which shrank the values, and *invalid* is final. So only values at the snapshot's own moment count, and it starts over if those fit after all.

**Cost.** A large snapshot may wait for its turn. It is *unavailable* after 2 s of that, or if 64 of its subject's are waiting already.

**Test.** `TestSmallTransactionsOnLargeValuesFitInMemory` and `TestOneSubjectLeavesRoomForOthersToRead`.
