# A read-only token's pages held up everybody's calls

**Fixed.** Security. Found by a tester of the fixes.

**How it showed.** 95 pages a second of a place with 6,000 tiny objects raised others' median put from 0.04 s to over 1.3 s.

**Cause.** An earlier fix took away a subject's slots for pages, as the budget and the price seemed to bound them. But the budget counted only values, and a page that timed out paid only the flat price.

**Fix.** Each name of a page claims 512 bytes. A page that fails under a time limit of less than 2 s pays for a full one. To charge every failed page so would keep an honest client out for seconds after an outage.

**Test.** `TestABurstOfCostlyRequestsStaysWithinItsSubjectsShare` and `TestARequestThatTimesOutIsChargedToo`.
