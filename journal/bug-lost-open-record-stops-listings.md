# A lost record of an update whose ballot was never closed stops its shard's listings

**Open.** Failed calls. Found by the outside review.

**How it shows.** The servers are killed just after an update, before its ballot is closed, and then no member can read that update's record. Further updates of the object fail.
Once its time to live is over, so do its reads, and every listing and backup that comes to it, even with every member up. No answer is wrong. A plain write or delete of the object ends it.

**Cause.** A sequencer can't go past a proposal that it can't read, since that may hold a version which has yet to be stored. So the ballot stays open, and no sweep can delete the object.

**Attempts.** [The case of a closed ballot is fixed](bug-lost-record-stops-listings.md). That rule can't be stretched to this one. The lost update may be a renewal that one absent member has stored,
so with a mere majority, to list the object and to leave it out could each be a wrong answer. With every member present a fix may be possible.
It needs a new round which fences every learner, former members included. That has not been tried.

**Test.** `TestALostRecordOfAnOpenBallotStopsNoListing` in the simulator, an expected failure. It also requires that a plain write ends the failures.

**A ballot can also stay open by mistake.** On slow disks a proposal is repeated with no answers, `reply` in `core/update/sequencer.go` returns early, and `Release` then never closes the ballot.
With the record lost on every disk, adds kept failing in 5 runs of 8. Without that early return they failed so in 0 of 4, but that change has had no other test, and is not made.
