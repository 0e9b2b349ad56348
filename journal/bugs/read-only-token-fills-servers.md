# A read-only token's small snapshots took gigabytes, free of charge

**Fixed.** Security. Found by an outside tester.

**How it showed.** Sixteen snapshots of 128 large objects made a server grow by 1,500 MB.

**Cause.** That of [oversized snapshots](oversized-snapshots-exhaust-server.md). Also, a refusal has no values, so the token paid for none.

**Fix.** The same, and a snapshot that is too large is charged for what it read. The server now grows by 5 MB. Gets of one large value in such a space share it, where each had a copy.

**Cost.** None beyond that.

**Test.** `TestATransactionIsChargedForWhatItReadsAndStores`.
