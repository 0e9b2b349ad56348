# With a lead, `confirm-time` brought back a time that the cluster had given up

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** The cluster clock led the wall clocks by an hour. One server waited in doubt behind a cut, while the other two resumed from an earlier time, granted a lock of 30 s, and stopped.
An operator confirmed the time at the first. When the two started, the lock had a second holder after 3 s. At a server that had stopped *earlier* than the others, the command turned the clock back, and adds failed.

**Cause.** The command took the later of the wall clock and the saved time, and began a settled [line of time](../clocks.md#lines-of-time) with no quorum. With a lead that is the saved time, to which the operator's clock is no witness.

**Fix.** A server that has any sign of a lead refuses the command: its saved time is ahead of its wall clock, or was when it was saved, or its line isn't settled, or it has had to give way to a newer one.
Only a quorum can know which time was last in use.

**Cost.** With a lead, a doubt ends only when a quorum starts, or by a recovery. [With a quorum up](confirm-time-refuses-quorum.md), the command now works. A server whose own clock was slow before the stop refuses too, so the operator must ask another.
A server that stopped before the cluster gained its lead can have no sign of it. So the runbook says to name one that ran until the end.

**Test.** `TestAnOperatorsWordBringsBackNoTimeThatWasGivenUp` and `TestAnOperatorsWordTurnsNoLeadBack`.
