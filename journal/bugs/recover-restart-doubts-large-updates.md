# A restart in a merge left live objects in doubt, beyond the first MiB of open proposals

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** In a scripted merge. This is what remained of [an earlier bug](recover-again-doubts-live-object.md). An update created an object just as tombstones were collected, and the surviving whole copy missed it.
The source that had it also had over 1 MiB of open proposals in that shard, for objects that the whole copy lacked. The target restarted between the proposals' page and the object's.
The object was left out. Its value was saved in `lost+found/in-doubt/`, and `recover` named it.

**Cause.** A proposal that is stored before its object passes for the target's own after a restart. A merge holds proposals back in memory for that reason, but only up to a bound.
Without one, 32 merges at once could take all the heir's memory.

**Fix.** Beyond that bound, a marker is stored before the proposal (`takenMarker` in `rescue/fate.go`). It says that the copy lacked the proposal until that source brought it.
Its name is made of the server, the source, the view, the fence, the ballot's time and the object. So it means nothing in a copy that inherits it, for another source, or after a recovery or a collection.

**Cost.** One internal tombstone for each such proposal, which is collected like any other. Older builds take it for one.

**Test.** `TestARestartLeavesNothingInDoubtBehindLargeProposals` in `internal/core/rescue`.
