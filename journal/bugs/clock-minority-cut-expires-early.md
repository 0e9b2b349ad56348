# A fast region that was cut off deleted everything with a time to live

**Fixed.** Lost data. Found by the outside review.

**How it showed.** Two servers of six were 2 h fast, and cut off for 15 s. At the heal, 100 of 100 objects with an hour to live went. For an hour afterwards, adds gave wrong totals and creates won over live objects.

**Cause.** The median covered only linked peers, so the pair's cluster clock leapt. Members agreed to its sweeps without a look at their own clocks, and saved its time as their horizon.

**Fix.** By [the rule](../clocks.md#the-rule), no region moves a clock, and a member objects to a sweep from the future.

**Cost.** See [the rule's](../clocks.md#what-it-costs).

**Test.** `TestAFastRegionBehindACutLeavesNothingBehind`, `TestWrongMinoritiesNeverHaveTheirTimeConfirmed` and `TestDoubtComesTooLateToRecallASweep`.
