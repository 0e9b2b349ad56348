# A full server got no room back from a segment that was too large to move

**Fixed.** Failed calls. Found by a tester of the fixes.

**How it showed.** This was left of [the endless rewriting](cleaner-spins-and-stays-full.md). A disk of 512 MiB held 330, and one sync took 3 s while 105 more were put. That left a segment of 110 MiB, and 75 free.
Deleting 20 of its objects freed nothing, and every put stayed refused.

**Cause.** A segment ended only between commits, and is freed only as a whole.

**Fix.** A commit's values are written in frames of about 8 MiB, each synced before the next, and a segment may end between any two (`store/writer.go`).
Only the last frame has the commit's number and its changes, so the commit is atomic as before. Older builds pass over the other frames, so the format's version is the same.

**Cost.** One more sync for each 8 MiB of a commit. At first `recover` [could miss such a value](large-value-lost-with-checkpoint.md).
A large segment that an older build wrote is still cleaned only when there is room for it.

**Tests.** `TestDeletesFromALargeSegmentGiveRoomBackOnAFullDisk` and `TestALargeCommitIsAtomic` in `internal/store`.
