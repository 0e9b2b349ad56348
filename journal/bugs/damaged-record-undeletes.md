# A damaged record of an update in a rescued copy brought deleted objects back

**Fixed.** Wrong answer, after a majority is lost. Found by a developer, in what [an earlier fix](damaged-value-undeletes.md) left.

**How it showed.** Objects were deleted, and their tombstones collected. The shard then lost its majority, and its last member drained. It couldn't read one record of an unrelated update, such as a proposal or a page of outcomes.
Another server had a set-aside disk from before the deletes. After `recover`, the deleted objects could be read again. The same followed if the damage was in a write that the member was retracting.
It showed in unit tests of the merge, in the simulator, and with real processes when the value of a recent conditional put was damaged in its proposal.

**Cause.** The target kept no tag of an internal object without its value, and the source named no tag that it was retracting. A copy that lacks a name can't vouch for the others that it lacks, so such a page went without its fence.
The orphan then had none, and took in all that the old disk had.

**Fix** (`internal/core/rescue/unread.go`). A page names every version that its source can't read, and keeps its fence. A copy that takes on that fence takes those tags with it, as a fill or a catch-up does.
It then stands where the last member would have stood as the heir. The old disk repairs the record if it has the same one, and an earlier one doesn't replace it. A proposal that nobody can read is written off (`update/lost.go`).
The unread proposal also counts as evidence of a delete (`fate.go`).

A target takes no such tag if it needs none: when it knows of the same deletes already, or has its own record from since the fence, or the source is partial.

A retraction is not durable, and lapses without a majority. So its tag was handed on anyway, by a handoff that came a little earlier or later, or after a restart.

**Rejected.** The fence with a list of the names that it doesn't cover. An old disk's earlier proposal would then be taken in, and a sequencer could store its version of a deleted object.
`spec/salvage.pml` has a fence without the tag as a planted bug.

**Cost.** No format has changed.

- Updates of the object wait for the write-off, if its ballot was open. An earlier proposal that is merged after the tag is passed over. If that was chosen, and no surviving copy has stored its version, the update is lost, as it is when the member itself is the heir.
- The write-off needs an update that takes effect, or a plain write. Until then, an update whose condition fails ends as unknown, [as promised](../../docs/conditions.md#a-value-that-no-member-can-read). Before this fix it was answered.
- An object whose write was being retracted can't be read until it is written, unless the recovered shard can retract it. Its older value is under `lost+found/`, if any copy had it.
- A target from before this fix that knows the earlier one takes the fence without the record's tag. It may drop an old disk's copy of that record.

**Tests.** `TestAnOrphanWithALostRecordBringsNoDeletedObjectBack` in the simulator. `TestADamagedRecordOfAnUpdateUndeletesNothing`, `TestAWriteThatIsBeingRetractedUndeletesNothing` and the others of `internal/core/rescue/unreadrecord_test.go`.
