# The far copy's lag read zero while it lacked most of each transaction

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** Under `--survive zone --transactions`, a burst of appends outran the far copy's link. The lag was 0 for ten seconds. Then the home was destroyed, and 168 of 200 acknowledged entries were gone.

**Cause.** The lag followed only the name in a transaction's first step. That small object was pushed past the others, and confirmed.

**Fix.** It follows every object that the transaction has written, the entries of its appends included.

**Cost.** A question to the far copy for each of those objects, after the client has its answer. A recovery from a far copy that is behind can still tear a transaction.

**Test.** `TestTheFarCopysLagCoversEveryObjectOfATransaction`.
