# Just after a mass expiry in a place, its snapshot or listing takes seconds

**Fixed.** Failed calls. Found by a developer's probe. It is narrowed, and a large enough place still outlasts a deadline.

**How it showed.** In a space with transactions, 20,000 objects of one place fell due. On a busy machine its first snapshot timed out, and a listing took 6.7 s.

**Cause.** Each overdue object in the range took an update of its own.

**Fix.** A snapshot or a listing deletes a few hundred in one commit (`core/node/placeexpiry.go`). With three servers on two cores, the snapshot took 1.6 s in place of 2.1, and the listing 3.0 s in place of 4.6. The timeout didn't show in either build.

**What stays.** An object goes only by a delete that a quorum has stored, so the time still grows with their number. Names with no tag are each a place, and share no commit.

**Test.** `TestASnapshotOrAListingExpiresManyObjectsInOneCommit` in the simulator.
