# A listing gave entries that its client's `Append` had trimmed

**Fixed.** Wrong answer. Found by an outside tester.

**How it showed.** Five appends deleted five entries, and a listing under way still gave four.

**Cause.** Only an append's counter was noted in the client's record.

**Fix.** The new entry and the trimmed one are noted too, by the total.

**Cost.** None.

**Test.** `TestNoEventIsOlderThanATransactionHasShown`.
