# `recover` left seats to the lost servers, whose return undid an add

**Fixed.** Lost data. Found by an outside tester, on real processes.

**How it showed.** Of five members, two are down and a third's disk has gone back. `recover` takes an object back from 100 to 10, and an add gives 15. When the two returned it was 100.

**Cause.** Any survivor may be alone in having a write. So three or more heirs were padded with lost servers, to make all the survivors the only majority. A copy that the view names is never overruled.

**Fix.** The heirs are [made equal](../eras.md) before the view is forced, and it names nobody else. Both are asserted.

**Cost.** Each further heir sends its whole copy, and receives one.

**Tests.** `TestEveryMemberAfterARecoveryHasAllThatAnySurvivorHad`, `TestAServerThatWasGivenUpBringsNoPartOfATransactionBack` on real processes, and `PADS` and `UNLEVEL` in `spec/eras.pml`.
