# With two servers up, the later cluster clock won

**Fixed.** Lost data. Found by the outside review.

**How it showed.** With one server of three down, another restarted 1.9 s fast over a slow link. The right one followed it, and a lock went 1.5 s early. A timer that leapt could do that by any amount.

**Cause.** A server kept its own time if that was within the doubt of its first reading, and counted as set. Of two set clocks the later counted.

**Fix.** By [the rule](../clocks.md#the-rule), a slow handshake sets no clock, neither of two takes the other far, and a gap in the timer unsets the clock.

**Cost.** See [the rule's](../clocks.md#what-it-costs).

**Test.** `TestAReadingThatSaysTooLittleConfirmsNothing` and `TestARegionThatDriftedBehindACutGivesWay`.
