# After two fast clocks were set right, new objects did not expire for days

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** A region that was ten days fast was cut off for 35 s. Afterwards an object that was given 2 s had ten days to live, and new names took no add.

**Cause.** The pair's cluster clock leapt in the cut, and its failed updates left tombstones that were dated ahead. Collecting those raised the shard's floor, below which no tag is given.

**Fix.** By [the rule](../clocks.md#the-rule), the clock doesn't leap. Even one in doubt never shows its wall clock's time.

**Cost.** See [the rule's](../clocks.md#what-it-costs).

**Test.** `TestAFastRegionBehindACutLeavesNothingBehind`.
