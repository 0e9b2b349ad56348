# A complete restore says "a backup of 106 objects ... Wrote 6"

**Open.** Wrong answer. Found by a tester of backups.

**How it shows.** Five objects and a log of 100 entries were all restored, and reported so, in 3 of 3 runs.

**Cause.** The manifest counts each entry as an object (`backup/backup.go`), and the outcome counts a log once (`countObjects`).

**Proposed fix.** Count in one way in `backup`, `backup verify` and `restore`, and name objects, logs and entries apart.

**Test.** `TestACompleteRestoreWritesAsManyObjectsAsItsBackupHas` is expected to fail.
