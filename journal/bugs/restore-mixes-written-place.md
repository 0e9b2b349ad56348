# A restore undid half of a transaction that was confirmed while it ran

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** During a restore of 6,000 small places, transactions moved orders from waiting to done. It exited 0, and 11 of 12 orders were both.

**Cause.** Places were judged once, before the first write.

**Fix.** Each place is closed, judged again and then written. A condition on its revision would be cheaper, but that also rises with each ballot. `overwrite` reads only the names, so a damaged value does not stop it.
The same tester showed that [a closed place took transactions](closed-place-takes-transactions.md), that [another prefix opened it](prefix-restore-opens-torn-place.md), and that [an overwrite could not always be finished](interrupted-overwrite-cannot-finish.md).

**Test.** `TestARestoreKeepsAPlaceThatChangesAfterItsListing`.
