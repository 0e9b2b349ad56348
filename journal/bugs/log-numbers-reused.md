# After a restore, a reader that resumes by number silently misses new entries

**Open.** Wrong answer. Found by a tester of known issues. The run on real servers has not been repeated since `50514f07`.

**How it shows.** Numbers 2 and 3 named orders B and C, and after the restore D and E. `log read --after 3` exited 0 with only F, in 4 of 4 runs.

**Cause.** By reading: `logs/head.go` takes the backup's numbering, although the old head is at hand.

**Proposed fix.** Never give a number twice. After a restore, go on above the old head's last, and after a recovery or in a new cluster, leap. Or give the clients the cursor that HTTP has.

**Test.** `TestARestoredLogGivesNoNumberTwice` is expected to fail.
