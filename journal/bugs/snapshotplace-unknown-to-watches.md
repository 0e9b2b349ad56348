# A watch showed an older value than a finished `SnapshotPlace`

**Fixed.** Wrong answer. Found by an outside tester.

**How it showed.** The snapshot had 3, and the next event 2.

**Cause.** `SnapshotPlace` didn't use the client's record. So its own answer could be overtaken too.

**Fix.** It has a view, and notes its objects and the absence of the rest. If it has been overtaken, it catches up: see [the decision](../one-path-for-calls.md).

**Cost.** While it catches up, its client's calls on the place wait.

**Test.** `TestNoEventIsOlderThanATransactionHasShown` and `TestAnOvertakenSnapshotOfAPlaceCatchesUp`.
