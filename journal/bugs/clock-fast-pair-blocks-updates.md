# After two fast clocks were set right, updates were refused for days

**Fixed.** Crash or hang. Found by CI.

**How it showed.** `TestAWrongClockLeavesNothingBehind` failed now and then: a healed cluster refused an add. With two servers of six ten days fast and cut off for 22 s, up to 120 of 120 counters stuck.

**Cause.** A fast server that heard only the other leapt, and later went back. Its ballots kept the leap, and put the time before which an object refuses ids in the future.

**Fix.** By [the rule](../clocks.md#the-rule), the clock doesn't leap, and a server in doubt starts no ballot.

**Cost.** See [the rule's](../clocks.md#what-it-costs).

**Test.** `TestAFastRegionBehindACutLeavesNothingBehind` and `TestAWrongClockLeavesNothingBehind`.
