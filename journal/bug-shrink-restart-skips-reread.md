# Restarts during a change to fewer copies can drop the last readable copies of a value

**Open.** Lost data. Found by a tester of the fixes.

**How it shows.** In the simulator. A shard goes from five copies to three. All three members that stay have the same value damaged, and don't know it. Each is killed and started again just after it has synced a smaller view.
The two leavers, which could read the value, drop their copies.

**Cause.** A member that stays [reads all its values before it lets a leaver go](bug-shrink-drops-last-readable-copy.md), but notes that duty only in memory (`Copy.rereading`).

**Attempts.** None yet. The next thing to try is to keep the mark in the shard's record, and to begin again after a start.

**Test.** `TestFewerCopiesDoNotLoseTheLastReadableValueAcrossRestarts` in the simulator, an expected failure.
