# Restarts during a change to fewer copies can drop the last readable copies of a value

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** In the simulator. A shard goes from five copies to three. All three members that stay have the same value damaged, and don't know it. Each is killed and started again just after it has synced a smaller view.
The two leavers, which could read the value, drop their copies.

**Cause.** A member that stays [reads all its values before it lets a leaver go](shrink-drops-last-readable-copy.md), but noted that duty only in memory. So it did with the damage that it had found.

**Fix.** The duty is saved with the view that brings it (`Record.OwesReread`). It ends only when the copy has been read and no damage is left, and until then each start reads the copy again.

**Cost.** One more field in the record, which older builds ignore. A restart during the change begins the reading again. A copy with damage that nobody can repair is read at each start.

**Test.** `TestFewerCopiesDoNotLoseTheLastReadableValueAcrossRestarts` in the simulator, and `TestTheDutyToRereadLastsUntilNoDamageIsLeft` in `internal/core/reconfig`.
