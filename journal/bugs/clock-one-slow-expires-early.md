# One slow clock after a power cut expired objects early, and gave a lock two holders

**Fixed.** Lost data. Found by the outside review.

**How it showed.** Two servers of three came back after 40 s, one with a slow clock. Objects that were given 30 s went 2 s later, when the third started.

**Cause.** Of two wall clocks the earlier counted, and it dated new expiries. The third server then made the cluster clock jump by the length of the outage.

**Fix.** By [the rule](../clocks.md#the-rule), two clocks that disagree confirm nothing, and calls that need the time are refused until they agree or a third is heard.

**Cost.** See [the rule's](../clocks.md#what-it-costs).

**Test.** `TestTwoClocksThatDisagreeAtAColdStartDateNothing` and `TestDoubtfulClocksExpireNothingEarly`.
