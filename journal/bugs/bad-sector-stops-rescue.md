# One bad sector stopped the rescue of a last copy

**Fixed.** Lost data, and a recovery that never ended. Found by a tester of the operator's tools.

**How it showed.** The survivor of a lost majority had one sector that gave EIO, under one value. Its handoff stopped at that value, and when its notice ran out 27 of 1,600 objects were lost.
`recover` never ended, for any shard. The same sector in a set-aside disk hid that whole disk from `recover`. With a flipped bit instead the rescue went on, but that object was then "not found", in silence.

**Cause.** A load [waits for a refused value](store-bad-sector-crash-loop.md) until a peer supplies it, and here there is no peer. A set-aside disk was given up at the first bad sector that had not been written off.
And a page left out the values that it couldn't read, without a trace.

**Fix.** See `rescue/unread.go`.

- A page names the versions that it couldn't read. The target takes those tags alone, and keeps an older version under `lost+found/`, whichever comes first. So reads of the object fail, and the log and `status` say so.
- A salvage waits 10 s for an I/O error, once for each shard or set-aside disk. A target that can't read its own copy of a version takes the source's.
- A copy with a refused value never counts as handed on. The handoff is repeated when the error has passed. After a recovery the copy is kept, and supplies the value, until it can be read or the object has been written.
- A set-aside disk is read around its bad sectors. If those may hide commits, it is kept and gone through again, and what turns up is saved under `lost+found/`.

**Cost.** A page's `Entries` have a second meaning. An older release ignores them, and leaves the object out as before. An object whose last copy is damaged now fails until it is written or deleted, even if it is from an old
disk and had been deleted. A drain lasts as long as the error does. A page with an unread value vouches for no deletes.

**Not covered.** A commit whose [list of names](bad-sector-hides-commit.md) can't be read names no object, so its writes are missing from the recovery, and the log can only say that of the disk as a whole.

**Tests.** `TestABadSectorCostsAHandoffOneValue` and the others of `lastsector_test.go`, in the simulator. `TestABadSectorCostsASetAsideDiskOneValue` and `TestASetAsideDiskSaysThatABadSectorMayHideACommit`, in `internal/server`.
