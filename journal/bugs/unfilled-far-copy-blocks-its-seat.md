# A far stand-in that had lost its seat before it was filled could never be the far copy again

**Fixed.** A hang. Found by a tester of the fixes.

**How it showed.** Under `--survive region`, a stand-in crashed before its backfill. The far copy took its seat back and died, and the stand-in was started. No put succeeded in 125 s.

**Cause.** Its copy was kept until there was a far copy, and only a complete copy could take a seat back.

**Fix.** In a shard with a home, an incomplete copy may too. It comes back marked, and is then backfilled.

**Cost.** It copies the shard before it votes, and writes wait for that if there is no other server outside the home.

**Test.** `TestAStandInThatWasNeverFilledIsTheFarCopyAgain`.
