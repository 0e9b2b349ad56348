# An early `recover` ended a wait without merging the set-aside disk

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** One disk had gone back, and the other that had a write had been set aside. `recover`, run within a second of the old disk's start, succeeded, and reads returned the value from before that write.

**Cause.** A recovery merges set-aside disks into the shards that are reported to be [catching up](../old-disks.md). A server made no report until it was ready, and a report lapsed after 5 s.

**Fix.** A server reports from its first tick, and with each answer to a census. The recovery remembers every report until it ends.

**Cost.** A rebooted server sends every other a few more messages.

**Test.** `TestAHastyRecoveryStillMergesTheSetAsideDisk`.
