# With a lead, two rivals at a cold start could both have their time confirmed

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** Only in the simulation of the clocks, with `TestALeadNeverGrows` changed to strike within fractions of a second. In 7 seeds of 4,000, servers confirmed times up to 12 s apart on one [line of time](../clocks.md#lines-of-time).
What was dated by the earlier would expire early by the later.

**Cause.** Two servers can begin the same odd line from different saved times. A server may vouch for only one time under it, but that was enforced only for a clock that had been unset.
A set clock still followed a rival that was behind (`followOne`), and then vouched for that time too. A clock on the settled line also stepped back to the loser, if it heard no other. Spin's model leaves out such steps.

**Fix.** A clock on an unsettled line is unset where it hears a rival and would take a large step (`vouchOnce`). A clock on an older, unsettled line counts for nothing, and is unset when it hears another time on a newer one.

**Cost.** Rivals may need one more line to agree, which is a sync and two pongs.

**Test.** `TestRivalsSettleOneTime`, and `TestAnOlderReleaseIsNoRival` for a cluster that is half upgraded. The changed simulation then passed 8,000 seeds with three servers, and 1,200 with six.
