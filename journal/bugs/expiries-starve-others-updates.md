# One subject's changes of expiry failed other subjects' writes

**Fixed.** Failed calls. Found by a tester of the fixes.

**How it showed.** A token changed the expiry of its own object of 1 MiB, 900 times a second. Others' puts of 16 KB, in another space, took up to 2.3 s, and one in 50 was refused.

**Cause.** Only the budget for reads had shares. That for updates had one line for all.

**Fix.** A subject has at most 6 MiB of its 8, and 64 requests waiting.

**Test.** `TestABurstOfCostlyRequestsStaysWithinItsSubjectsShare`.
