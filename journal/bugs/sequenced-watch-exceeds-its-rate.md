# With transactions, a place's watch sent a third more than its rate

**Fixed.** Broken promise. Found by an outside tester.

**How it showed.** A watch of at most 10 changes a second gave 13.3.

**Cause.** Whole batches kept only to the least gap between two, which is three quarters of a period.

**Fix.** They have a due time, which advances as an object's does.

**Cost.** None.

**Test.** `TestTheRateHoldsForDeletesAndForWholeBatches`.
