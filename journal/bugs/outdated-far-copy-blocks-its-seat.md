# A former far copy that had missed a collection could never be the far copy again

**Fixed.** A hang. Found by a tester of the fixes.

**How it showed.** Under `--survive region`, one of two servers outside the home was down while objects expired. Then the other died, and the first was started. No put succeeded in 125 s.

**Cause.** Its copy was kept until there was a far copy, was too old to take its seat back, and kept its server from making a new one.

**Fix.** Such a copy becomes an orphan, is sifted, and goes on as a warm-up. See [the rule](../releasing-copies.md).

**Cost.** Writes wait while it compares itself with two members.

**Test.** `TestAFormerFarCopyThatMissedACollectionIsTheFarCopyAgain`.
