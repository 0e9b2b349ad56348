# A full server gets no room back from a segment that is too large to move

**Open.** Failed calls. Found by a tester of the fixes.

**How it shows.** This is what is left of [the endless rewriting](bug-cleaner-spins-and-stays-full.md). A disk of 512 MiB holds 330, and one sync takes 3 s while 105 more are put. That leaves a segment of 110 MiB, and 75 free.
Deleting 20 of its objects frees nothing, and every put stays refused. The cleaner moves the segment only once its live bytes and 28 MiB more are free.

**Cause.** A segment ends only between commits, and is freed only as a whole. The reserve grows by a large commit only after that has been written.

**Why it is open.** No fix has been tried. One is to end segments within a commit, which changes the disk format. Another is to count the backlog twice against the reserve, in `outrunsRoom` and in `overflows`,
with free space and the fullest segment measured after each commit. That makes servers drop their peers' writes sooner, and needs testing under load.

**Test.** `TestDeletesFromALargeSegmentGiveRoomBackOnAFullDisk` in `internal/store`, an expected failure.
