# Two fast servers of nine that started first set the clock of all

**Fixed.** Lost data. Found by the outside review.

**How it showed.** After a power cut, the first two servers to start were 2 h fast. The other seven followed them, and 100 of 100 objects with an hour to live went.

**Cause.** A clock counted as set after one reading, so any two servers were a majority. Each later one took the time from them.

**Fix.** By [the rule](../clocks.md#the-rule), wall clocks set the time only as a majority of most shards.

**Cost.** See [the rule's](../clocks.md#what-it-costs).

**Test.** `TestTwoFastServersThatStartFirstSetNoClock` and `TestWrongMinoritiesNeverHaveTheirTimeConfirmed`.
