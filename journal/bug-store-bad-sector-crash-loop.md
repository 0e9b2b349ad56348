# One unreadable sector made its server exit at every start

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** One place in a value, or in one copy of the checkpoint, always gave EIO. The server exited soon after each start, although a sound copy existed.

**Cause.** Any error of a read failed the whole disk.

**Fix.** A read that gives EIO three times has met a bad sector. The error may still pass, so the store carries on only where that gives nothing up:

- A value is reported as damaged, and fetched from a peer. The cleaner leaves it in place until then.
- One copy of the checkpoint is done without, if the other has the rest.
- A start reads the tail of the log around the sector, if that can't hide a commit. [The other case is open](bug-store-bad-sector-in-tail.md).

**Cost.** A device that has failed altogether is noticed at its next commit, and not at its next read.

**Tests.** `TestABadSectorCostsNoVote` in `test/faults`, with `-full`, and `TestAPageThatCannotBeReadForAWhileLosesNothing` in `internal/store`.
