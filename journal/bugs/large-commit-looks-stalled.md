# A large commit made a slow but healthy disk look stalled

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** The review saw it by reading, and a test confirmed it. A commit may have 120 MiB, and had 10 s in all. So a burst of writes stopped a server whose disk wrote less than 12 MB/s.

**Cause.** The limit was on the whole commit, however steadily it was being written.

**Fix.** A commit is now [written in frames of about 8 MiB](store-large-segment-stays-full.md), and each has the 10 s.

**Cost.** One more sync for each frame. A disk under 1 MB/s can still be taken for stalled.

**Test.** `TestALargeCommitOnASlowDiskIsNoStall` in `internal/store`.
