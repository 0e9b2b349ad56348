# An unreadable sector under a value makes its server exit after every start

**Open.** Crash or hang. Found by the outside review.

**How it shows.** One place in a value always gives EIO. The server exits soon after each start, when the scrub or a read gets there, although its peers have sound copies. It keeps its data.

**Cause.** An error in reading a value fails the whole disk.

**What is fixed.** A read is tried three times. One copy of the checkpoint is done without, if the other has the rest.
A start reads the tail of the log around the sector, if that can't hide a commit ([the other case](bug-store-bad-sector-in-tail.md)).

**The attempt.** Such a value was reported as damaged, and fetched from a peer. That ended the loop, but [lost confirmed data](bug-passing-eio-drain-loses-data.md) when the errors passed, so it was undone.
A fix needs a third state in the core, beside sound and damaged: a value that is fetched again, but that no drain or retraction may give up.

**Tests.** `TestABadSectorInAValueCostsNoVote` in `test/faults`, an expected failure. For the fixed parts, `TestABadSectorInACheckpointCostsNoVote` there, with `-full`,
and `TestAPageThatCannotBeReadForAWhileLosesNothing` in `internal/store`.
