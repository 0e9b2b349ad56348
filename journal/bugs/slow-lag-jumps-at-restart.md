# A cold start made up the cluster clock's lag in one step

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** The cluster clock was 0.9 s behind, after [a start with a slow clock](slightly-slow-clock-expires-early.md). A lock of 10 s was taken, all three servers restarted, and a rival had the lock after 9.2 s.

**Cause.** A cold start takes the time from the wall clocks, and nothing saved said that the cluster clock had been behind them.

**Fix.** With the time, a server saves how far that is behind its wall clock, if by 10 ms to a second. The next cold start [keeps that lag](saved-lag-steps.md).
The lag takes the last three digits of the saved microseconds, which were zero, so older releases read the record as before.

**Cost.** A clock that was under a second fast, and is set right while its server is down, counts as that much slow for one start.

**Test.** `TestALagOutlivesAColdStart`.
