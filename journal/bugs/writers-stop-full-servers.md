# With transactions, writers drove a filling server through its reserve

**Fixed.** Crash. Found by an outside tester.

**How it showed.** On disks of 256 MB, 120 writers put values of 1 MB in as many places. In two runs of three a server exited with a full disk, and couldn't start again.

**Cause.** Read, not traced. Full peers drop a proposal. Its sequencer then makes another with the same commits, and writes that to its own disk, with no look at the room.

**Fix.** A sequencer whose disk is in its reserve makes no proposal of over 128 KiB. Not to propose is always safe.

**Cost.** A place with such a put under way [waits for room](full-disks-stop-a-place.md). The margin is thin: one disk still fell to 28 MB free, and a server stops at 24. A member stores a chosen commit whatever its room.

**Test.** `TestASequencerInItsReserveStoresNoLargeProposal`.
