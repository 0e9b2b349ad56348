# `recover` applied a transaction that had failed its condition

**Fixed.** Wrong answer. Found by a tester, on real processes.

**How it showed.** A place's sequencer died with a proposal on its own disk alone. The client's retry elsewhere failed its condition. Later the other members were lost, and `recover` used that disk. The place then served the refused transaction.

**Cause.** The proof that a place is whole took every commit in the heirs' proposal for history. Such a disk is the same whether the lost members chose the commit or passed it over.

**Fix.** A place is held back unless the heir has stored part of its proposal's last commit, which shows that it was chosen (`undecidedPlaces`). To drop the commit instead would lose one that may have been acknowledged, without a word.
A space that survives a region is exempt if the lost servers are all of one region, and a whole member with a proven disk survives in another (`knowsRefusals`). A failure waits for two regions, so that member has the proposal that passed the commit over.
At first such a space was always exempt, as a tester showed. Then it was exempt if any copy outside the home was merged. A developer showed that wrong on real processes, with a former far copy that had been started again: (alice, 100) became (carol, 200).
A far copy that has lost its seat to a server which no survivor knows to hold any shard can't be told from one that has kept it. That takes the loss of two regions.
The rule first took regions from gossip. A server that had joined since the loss knew none of the home's, and held a place back for nothing. It now uses those on record.

The first fix also left out names with no tag, as another tester showed: they can't be torn, but they can be undecided. Each now gets a hold of its own, however many there are (`TestARecoveryHoldsBackAnUndecidedUpdateOfANameWithNoTag`).

**Cost.** More places wait for `put-back` after a recovery under load. That command lets the commit stand. After the loss of a home, the places that had a commit under way now wait too if the far copy was a stand-in, had rebooted or had drained, or if a server of another region is named. A request between servers has one more field.

**Test.** `TestARecoveryFindsWholeTransactionsInTheSurvivorsProposal`, with a planted bug. With five copies it now requires a hold, and after the release all that it did.
`TestAFormerFarCopyVouchesForNoProposal` and `TestAFarCopyVouchesForItsProposalIfOnlyTheHomeIsLost`, with another.
