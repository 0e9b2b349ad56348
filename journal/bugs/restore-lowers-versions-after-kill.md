# A restore lowered versions if a member missed the end of its collection

**Fixed.** Wrong answer. Found by a tester of the operator's tools.

**How it showed.** Names had been updated and deleted in the new cluster. One server was killed during the restore, and started again. The restore exited 0, but restored objects, and locks taken afterwards, had far lower versions than in the old cluster.

**Cause.** A member that misses a collection's last step keeps its tombstones, and gets `Horizon.Collected` from its next pull. It then said that its [floor was raised](restore-lowers-versions.md). A create whose quorum included it followed on from the old tombstone.
With no fault at all, the same befell a name that the backup lacked, if its last update was so recent that the collection had to leave its tombstone.

**Fix.** A member answers for its tombstones as well as its horizon (`reconfig/leftovers.go`). When it first finds `Collected` at the floor, it lists the tombstones under that.
It says "raised" only when they have gone, and it has missed no later collection, and until then asks for further collections, by sending the marker in an ordinary `Hold`.

The list is made once, and leaves out an object while it has a proposal from after the floor. So applications that go on deleting, or keep a lock busy, can't hold a restore up for ever.

**Cost.** Each member goes through its names once, in the background. A restore that follows a conditional delete within some ten seconds waits for that long, and a missed step costs up to two more collections. There is no new message or record.

**Tests.** `TestAFloorIsNotRaisedAtAMemberThatMissedTheCollectionsEnd` and `TestAFloorIsNotRaisedOverALockThatWasJustReleased` in the simulator, with planted bugs.
