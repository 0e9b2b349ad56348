# A thousand tiny conditional puts took 1 to 3 GB of a server's memory

**Fixed.** Security. Found by a tester of the fixes.

**How it showed.** A token with default limits sent 1,000 puts of one byte, each on condition that an object of 1 MiB was absent.

**Cause.** The budget for reads counted updates only in spaces with transactions. Elsewhere too, each sequencer reads the value, and each failure carries a copy.

**Fix.** Every update claims its object's size.

**Test.** `TestABurstOfCostlyRequestsStaysWithinItsSubjectsShare`.
