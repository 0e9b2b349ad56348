# An orphan that became a warm-up passed for a copy with no gaps

**Fixed.** Could have been a wrong answer. Found by seed 17,000,002,428.

**How it showed.** Only to the oracle. A recovery from that copy, during its warm-up, would have served its places without the commits that it had missed, and not held them back.

**Cause.** A sifted orphan takes its sources' horizon as it begins to warm. That says that retired proposals have been collected, so any place may have a gap. Every other way of taking a horizon cleared the mark.

**Fix.** So does this one.

**Test.** `TestASiftedOrphanLosesItsMarkWithACollection`, with a planted bug.
