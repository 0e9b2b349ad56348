# A dead server's clock still voted, so one fast clock deleted objects

**Fixed.** Lost data. Found by the outside review.

**How it showed.** A fast server died in silence, its replacement was as fast, and a right server restarted. The last jumped 2 h, and 100 of 100 objects went.

**Cause.** The dead server's last reading stayed in the median until its links closed, and so made a majority with its successor's.

**Fix.** By [the rule](../clocks.md#the-rule), clocks count by their seats, and no majority of wall clocks steps a set clock. A reading that is stale can therefore decide nothing that it couldn't when it was fresh.

**Cost.** See [the rule's](../clocks.md#what-it-costs).

**Test.** `TestADeadServerAndItsSuccessorAreNoMajorityOfClocks`.
