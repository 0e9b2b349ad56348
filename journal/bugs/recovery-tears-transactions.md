# A recovery from a copy that was catching up can leave parts of transactions

**Open.** Wrong answer, only after `recover --accept-data-loss`. `TestARecoveryFromACopyThatIsCatchingUpTearsNothing` shows it.

A member is away for over a second, so the commits that it misses leave the proposal. It returns and stores later ones, and fetches what it missed one object at a time. If every other copy is lost before it has finished,
the recovered place has some of a transaction's objects and not the others. In the test, accounts that always added up to 0 add up to 10. The place serves that state.
`recover` warns of every recovered space with transactions, and can't tell which places are torn, if any.

The loss of the home alone doesn't do this to a space with `--survive region`, because no commit leaves the proposal until the far copy has stored it.

No copy records whether it has missed a commit. To name the torn places, a member would need a mark of its own on disk, set before it stores anything beyond a gap, and cleared by a whole pull that began later.
Handovers, orphans and set-aside disks would all have to carry it. To stop every place instead would also stop those that `--survive region` promises whole. [Two other ways](../transactions.md#recovery) were dropped earlier.
