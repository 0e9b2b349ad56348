# One slow clock turned the cluster clock back, and an add of 1 to 100 gave 1

**Fixed.** Lost data. Found by the outside review.

**How it showed.** A server that had been down for 55 s came back with a slow clock, beside one that had just restarted. The cluster clock went back 55 s. Fresh values were taken for expired, and fresh updates were refused.

**Cause.** A saved time was only its server's vote, and the earlier vote won. The horizon of past sweeps was then in the future.

**Fix.** By [the rule](../clocks.md#the-rule), the latest saved time is a floor for every server that hears of it, and nothing is dated until the time is confirmed.

**Cost.** See [the rule's](../clocks.md#what-it-costs).

**Test.** `TestAnEarlierSavedTimeTurnsNoClockBack`.
