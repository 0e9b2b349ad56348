# Objects that were deleted just after `recover` were saved under `lost+found/`

**Fixed.** Deleted data was kept for ever. Found by a tester.

**How it showed.** Clients deleted 300 objects on a condition as soon as a recovery allowed it. In three runs, 175 to 212 of the values turned up under `lost+found/`.

**Cause.** A forced view overrules every copy that it doesn't name, even one that the recovery has just merged. That copy then looks for each of its versions in the shard. An update since the recovery may have been made in ignorance of the version, so it doesn't count as replacing it.

**Fix.** The heir reports the digest of what it has merged, unless a value was unread. The recovery passes that to the source, with the number that it is about to force (`rescue/included.go`). If both match, the copy is released.
The first prototype used the census's sum instead. That misses a draining member, which is in no census, and whose copy is always merged and then overruled.
The second compared whole digests, and the test with real servers then failed on a busy machine, with 105 values saved. The clients' updates, though they failed, had added promises to the copy since its merge. So the digest leaves internal objects out.
The simulator's scene then showed a read of the copy's own bringing it a tombstone from the new member. So the digest is compared once, as the copy enters the forced view.

At first the message was sent once, and was not durable, so a source that missed it or restarted still saved such values. It now syncs it before the view is forced, at the cost of a round trip (`TestAnOverruledCopyThatWasMergedSavesNothingAfterARestart`).

**What is left.** A set-aside disk, a copy with an unread value, and a source that is silent just then are still gone through.

**Tests.** `TestWhatIsDeletedJustAfterARecoveryIsNotSaved` with real servers; `TestAnOverruledCopyThatWasMergedSavesNothing` in the simulator.
