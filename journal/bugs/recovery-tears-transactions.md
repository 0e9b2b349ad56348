# A recovery from a copy that was catching up served parts of transactions

**Fixed.** Wrong answer. Found by a developer of transactions.

**How it showed.** A member was away for over a second, so the commits that it missed left the proposal. It returned, stored later ones, and fetched the rest one object at a time. Every other copy was lost before it had finished.
After `recover`, accounts that always added up to 0 added up to 10, and the place served that state.

**Cause.** No copy recorded whether it had missed a commit.

**Fix.** Each copy does now. A recovery [holds back each place that it can't prove whole](../whole-places.md), and names it with a `put-back` command that releases it.

**Test.** `TestARecoveryFromACopyThatIsCatchingUpTearsNothing` passes because a copy now mends a gap at once. `TestATornPlaceIsHeldBackUntilItIsReleased` loses those pulls too, and `TestNoRecoveryServesPartOfATransaction` has random losses.
`TestATornPlaceIsHeldBackUntilAnOperatorReleasesIt` runs real servers.
