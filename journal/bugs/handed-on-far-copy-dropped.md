# A far copy that had been handed on was dropped before there was another

**Fixed.** Lost data. Found by an outside tester.

**How it showed.** Under `--survive region`, the far copy drained while the home was cut off, and was wiped once its log said that its data survived it. The home came back for a few seconds, and was destroyed. All 200 acknowledged objects were gone.

**Cause.** An orphan was dropped as soon as a quorum answered, and the home alone is one. Only former members asked whether they were kept for their region.

**Fix.** Every drop passes `mayDrop`, which asks that for any role. If the orphan's server is wanted for the far seat, the orphan is sifted and goes on as the new copy. See [the rule](../releasing-copies.md).

**Cost.** An orphan of a shard with a home stays, and holds up its server's drain, until a far copy has caught up.

**Test.** `TestAFarCopyThatWasHandedOnStaysUntilThereIsAnother` and `TestAnOldOrphanBecomesTheFarCopyWithoutAGapOrADeletedValue`.
