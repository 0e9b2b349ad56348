# Retiring a server let one region's fast clocks delete objects

**Fixed.** Lost data. Found by the outside review.

**How it showed.** One region's two servers were 2 h fast. Another region's only server was drained, and a lease with an hour to live went.

**Cause.** A running cluster clock stepped to whatever most wall clocks said, and the fast pair had become most.

**Fix.** By [the rule](../clocks.md#the-rule), a set clock steps only to a time that every member's wall clock has passed.

**Cost.** See [the rule's](../clocks.md#what-it-costs).

**Test.** `TestAFastRegionThatGainsSeatsMovesNoClock` and `TestServersThatWereFrozenTogetherResumeTheirTime`.
