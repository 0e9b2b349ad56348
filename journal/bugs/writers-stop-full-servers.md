# With transactions, writers drove a filling server through its reserve

**Fixed.** Crash. Found by an outside tester.

**How it showed.** On disks of 256 MB, 120 writers put values of 1 MB in as many places. In two runs of three a server exited with a full disk, and couldn't start again.

**Cause.** Read, not traced. Full peers drop a proposal. Its sequencer then makes another with the same commits, and writes that to its own disk, with no look at the room. A member also stores the values of every proposal that is chosen, which takes as much again as to accept it.

**Fix.** A sequencer whose disk is in its reserve makes no proposal of over 128 KiB. That alone left a server exiting in one run of four. So a member in its reserve also leaves such a proposal's values unstored, and doesn't vouch for them. They stay in the proposal until a quorum has. To the protocol, both are only delays. In six runs, no disk then had under 33 MB free; a server stops at 24.

**Cost.** A place with such a put under way [waits for room](full-disks-stop-a-place.md).

**Test.** `TestADiskInItsReserveStoresNoLargeCommit`.
