# Damage to a small commit with no echo hides its writes from a recovery

**Open.** Lost data, after the loss of a majority and damage to the last copy. Found by a developer, by reading.

**How it shows.** `recover` gives older versions of the commit's objects, or none. If the sector gives errors, it names the disk, and the disk is kept.

**Cause.** A small commit's [echo](bad-sector-hides-commit.md) follows the next commit of its segment. The last has none, and a disk that is short of room leaves out those that would need a page.

**What a fix needs.** A second page for every small commit, in the same sync. That doubles what small writes take of the log, and was not tried. The values would still go with their page, unless they were written twice too.

**Test.** `TestABadSectorHidesNoSmallCommitThatEndsItsSegment` is expected to fail.
