# A lost record of a finished update stopped its shard's listings for good

**Fixed.** Failed calls. Found by the outside review.

**How it showed.** No member could read the record of an object's last update. Every later update of it failed. Once its time to live was over, so did its reads, and every listing and backup that came to it.

**Cause.** A sequencer can't go past a proposal that it can't read, since that may hold a version which has yet to be stored. Even the ballot that retires the record stuck there, and stayed open, so no sweep could delete the object.

**Fix.** A ballot is closed only when a quorum has stored all its versions. A sequencer that knew of the close before it began therefore loses only outcomes, and goes on (`outlivesLoss`).
It does so only when no quorum can read the record. The mark of the close is a tombstone, and is now kept for as long as the proposal is.

**Cost.** A retry of an update in the lost record ends as unknown, as it did. No format changes. This rule is not in the Spin model. It rests on the fact that sweeps rest on.

**[What is left](lost-open-record-stops-listings.md).** The ballot may never have been closed, or the next may be interrupted, and that overwrites the mark.
The lost update may be a renewal that one absent member has stored. To list the object or to leave it out could then each be a wrong answer, so no system that serves with a majority can do either.
With every member present, the record is now written off.

**Tests.** `TestALostRecordOfAFinishedUpdateStopsNothing`. `TestALostProposalBlocksUpdatesOnlyUntilAPlainWrite` shows what is left.
