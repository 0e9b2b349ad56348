# The plaza's backend, when restarted, carried out orders that it had turned down

**Fixed.** Found by a tester of the examples. After a restart, Ada was charged for an order that had been refused long before.

**Cause.** The backend starts at the oldest order that is kept, and skipped only the one that was marked as served.

**Fix.** It skips every order at or before the mark, within the transaction, so two backends can run too. An order counts as served only if both its number and its time say so, since numbers start again if the log is deleted.

The first fix went by time first. A tester of the fixes then restored a backup from a cluster with a fast clock, and new orders were skipped. That case has no test.

**Test.** `TestThePlazasBackendServesNoOrderAgainAfterARestart`.
