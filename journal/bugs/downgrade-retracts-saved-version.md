# After a downgrade, a version that was saved unread was retracted

**Fixed.** Lost data, after a disk error and a downgrade. Found by a developer, while fixing [another bug](saved-version-dropped-with-seat.md).

**How it showed.** A catch-up [saves a refused version unread](two-bad-sectors-stop-catch-up.md), and that may be its last copy. A release before `490f0d61` that was started on the disk while the error lasted took it for an unfinished write, and retracted it.

**Cause.** The log has an ordinary put for such a version, so nothing told an older build that it would misread the disk.

**Fix.** The store sets a record for each such version, in the same commit (`store/alias.go`). Every build that reads this disk format refuses a record of an unknown kind, and exits 1. A build of `490f0d61`'s parent said:

    it is in a disk format that this build can't read; ... (record "saved unread in shard 0: lost+found/k.01.0": no such kind of record)

The record goes when the object is deleted or written, when its shard is dropped, or when the cleaner has read and moved the value. That same build started once the shard had been dropped.

**Cost.** No earlier build starts on such a disk, even if the error has passed, or the build would have kept the value. To go back, start this build, copy the object that the message names if it is wanted, and delete it.
A refused start counts as a start of the disk, but changes no object. What was saved before this fix has no record.

**Test.** `TestAnAliasKeepsOlderBuildsOffTheDisk` in the store, with `TestAnUnknownRecordIsNoDamage` for the refusal.
