# A slow pong at a cold start set the clock seconds behind

**Fixed.** Lost data. Found by the simulator, in the first 2,560 seeds that ran the cluster clock.

**How it showed.** After a power cut, a server confirmed a time that was 2.1 s behind. What it dated would have gone that much early once the clock had caught up. The code was the same in `c008a149`.

**Cause.** A server that saved a [lag](slow-lag-jumps-at-restart.md) brings it back, and the lag was taken from the earliest end of its reading's interval. A lag of 17 ms is usual. But the pong had been seconds on its way, and the interval was that wide.

**Fix.** The lag is taken from the point of the interval that is nearest to the quorum's time (`voteWithLags`).

**Test.** `TestASlowReadingAddsNothingToALag`. Without the fix its clock is 3.02 s behind.
