# With a lead, a server that ran on behind a cut disputed the time, and could win

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** The cluster clock led the wall clocks by an hour. Two servers were down for 25 s while the third was cut off. They resumed from their saved time and granted a lock of 20 s.
One died, and the cut healed. Updates stopped. When the dead one started, the lock sometimes had a second holder after 7 s.

**Cause.** Nothing settled a dispute of two clocks, and the third server took the time of whichever it heard first.

**Fix.** The later of two steps back to the earlier, if a quorum of wall clocks agree and have not passed that. So nothing will take the clock forward again.
If the others restart before the survivor has heard their time, they still took its own: that was [another bug](clock-lead-survivor-steps-time.md).

**Cost.** That server's clock goes back, as it would when outvoted.

**Test.** `TestAClockThatRanOnBehindACutStepsBack`.
