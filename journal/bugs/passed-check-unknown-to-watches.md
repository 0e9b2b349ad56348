# A watch showed an object that its client's commit had found absent

**Fixed.** Wrong answer. Found by an outside tester.

**How it showed.** A commit with `Check(lock, IfAbsent())` succeeded, and the watch then gave the lock's old value.

**Cause.** A condition that held wasn't noted in the client's record.

**Fix.** Each is noted like a read, even if a later step fails, unless it is about the transaction's own write.

**Cost.** None.

**Test.** `TestNoEventIsOlderThanATransactionHasShown`.
