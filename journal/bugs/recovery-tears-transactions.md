# A recovery from a copy that was catching up could leave parts of transactions

**Fixed.** Wrong answer, only after `recover --accept-data-loss`. `TestATornPlaceIsHeldBackUnlessPartsAreAccepted` and `TestATornPlaceIsHeldBackUntilAnOperatorReleasesIt` fail without the fix.

A member is away for over a second, so the commits that it misses leave the proposal. It returns and stores later ones, and fetches what it missed one object at a time. If every other copy was lost before it had finished,
the recovered place had some of a transaction's objects and not the others. Accounts that always added up to 0 added up to 10, and the place served that state.
`recover` warned of every recovered space with transactions, and could not tell which places were torn.

Each copy now records whether it may have missed a commit, and a recovery [holds back what it can't prove whole](../whole-places.md).
