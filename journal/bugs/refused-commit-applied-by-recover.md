# `recover` applied a transaction that had failed its condition

**Fixed.** Wrong answer. Found by a tester, on real processes.

**How it showed.** A place's sequencer died with a proposal on its own disk alone. The client's retry elsewhere failed its condition. Later the other members were lost, and `recover` used that disk. The place then served the refused transaction.

**Cause.** The proof that a place is whole took every commit in the heirs' proposal for history. Such a disk is the same whether the lost members chose the commit or passed it over.

**Fix.** A place is held back unless the heir has stored part of its proposal's last commit, which shows that it was chosen (`undecidedPlaces`). To drop the commit instead would lose one that may have been acknowledged, without a word.
A space that survives a region is exempt if a copy outside the home is merged: its far copy must serve such commits, and its failures wait for that copy too.
At first it was always exempt, as a tester showed (`TestOnlyAFarCopyVouchesForACommitThatIsOnlyProposed`). By reading, an outdated copy outside the home, or one handed on from the home, still exempts it wrongly.

The first fix also left out names with no tag, as another tester showed: they can't be torn, but they can be undecided. Each now gets a hold of its own, however many there are (`TestARecoveryHoldsBackAnUndecidedUpdateOfANameWithNoTag`).

**Cost.** More places wait for `put-back` after a recovery under load. That command lets the commit stand.

**Test.** `TestARecoveryFindsWholeTransactionsInTheSurvivorsProposal`, with a planted bug. With five copies it now requires a hold, and after the release all that it did.
