# An `Unordered` client's watch was older than its finished commit

**Fixed.** Wrong answer. Found by an outside tester.

**How it showed.** The client committed 3, and its next event was 2.

**Cause.** The unordered path returned before the answer was noted.

**Fix.** One function asks and notes. `Unordered` skips only the waiting around it.

**Cost.** None.

**Test.** `TestNoEventIsOlderThanATransactionHasShown`.
