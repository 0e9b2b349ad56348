# With `Unordered`, a former owner's put overwrote the new owner's

**Fixed.** Lost data. Found by an outside tester.

**How it showed.** Ada's link stalled for 1.5 s as she put. Bo took the object and wrote it. Then Ada's put replaced his value.

**Cause.** The Go client's unordered path sent every request as it was, and the fence is added on the ordered one.

**Fix.** An owner's put always takes its turn.

**Cost.** An unordered owner's puts wait for each other, and are swaps.

**Test.** `TestAnUnorderedOwnerIsFenced`.
