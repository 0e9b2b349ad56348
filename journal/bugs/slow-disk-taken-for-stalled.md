# A disk that wrote under 1 MB a second was taken for stalled

**Fixed.** Crash or hang. Found by a developer.

**How it showed.** By reading, as what [an earlier fix](large-commit-looks-stalled.md) left. In a test, a commit of 4 MB at 200 KB a second failed the store.

**Cause.** Every write had 10 s, whatever its size, and a frame may have 9 MB.

**Fix.** An operation gets a further second for each 128 KiB that were being written while it ran, its own or those that it may have queued behind (`health.advance`).
A sync after each megabyte would have kept the 10 s, but would slow every large commit, and only move the limit to 100 KB a second too.

**Cost.** A disk that hangs in the largest frame is noticed after about 100 s, not 10. Its server acknowledges nothing meanwhile. One under about 120 KB a second can still be taken for stalled: some limit must tell slow from hung.

**Test.** `TestADiskThatWrites200KBASecondIsNotStalled`.
