# After one more restart, a leftover copy that missed deletes can take a seat

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** Only in a scripted test of one copy. A server has left a shard and is proposing to join it again, when its disk goes back to before it dropped its old copy. It catches up, and its process is then killed and started again.
If the proposal is chosen before it has dropped that copy, the copy serves. It may have values whose tombstones are gone, so deleted objects could come back.

**Cause.** The catch-up [notes that the copy has missed deletes](old-disk-forgets-its-consent.md), but only in memory. A start with a proven disk makes no second catch-up.

**Fix.** The note is in the shard's record (`Record.MissedDeletes`), and lasts until the copy is dropped or takes a seat with its consent. It is [synced before the disk counts as proven](proven-before-catch-up-is-synced.md).

**Cost.** One more field in the record, which older builds ignore.

**Test.** `TestALeftoverCopyThatMissedDeletesTakesNoSeatAfterARestart` in `internal/core/reconfig`.
