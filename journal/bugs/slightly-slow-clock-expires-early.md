# A clock that was 0.9 s slow gave a lock two holders

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** Two servers started, one 0.9 s slow. A lock of 5 s was taken, the third started, and a rival had the lock after 4.1 s.

**Cause.** Clocks within a second agree, and the earlier counts. With the third, the cluster clock stepped forward at once.

**Fix.** Wall clocks move a set clock by a millisecond a second at most, unless every member's is over a second ahead.

**Cost.** Objects from before the start go late by up to that second, and while it is made up, a time to live is a thousandth short.

**Test.** `TestASlightlySlowStartIsMadeUpSlowly`.
