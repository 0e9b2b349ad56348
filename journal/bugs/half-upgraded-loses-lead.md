# In a half-upgraded cluster, a cold start turned the clock back by its lead, or by one slow clock

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** One server of three still ran a release from before [lines of time](../clocks.md#lines-of-time). All stopped. An upgraded one started a day slow, and met the old one first.
Both went a day back, and an object with an hour to live was gone 12 s after its put. With right clocks and a lead of an hour, the clock went back by the hour, and adds failed. Neither release did that alone.

**Cause.** The old release gives the later of its wall clock and its saved time as its wall clock, and takes the earlier of two servers'. The new one gave its bare wall clock, and the saved time in a field
that the old one ignores. The old server set its clock by that, and the new ones took the time from it.

**Fix.** To a peer that has no lines, an unset server speaks as the old release does, in handshakes and in pongs (`clockReading.toOlder`).

**Cost.** None. Until the last server is upgraded, a cold start beside a slow clock still resumes from the saved time, as it does in the old release.

**Test.** `TestAnOlderReleaseIsToldNoWallClockBelowTheFloor`. The tester's runs beside a real old build pass too.
