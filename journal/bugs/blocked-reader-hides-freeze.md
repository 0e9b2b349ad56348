# A Redis session that was busy at a freeze took its old input for fresh

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** An `INCR` and a `SCAN` were under way when their server was paused for 5 s. A `SET` behind them then undid a later, confirmed write.

**Cause.** [The fix before](busy-connection-hides-freeze.md) trusted input whose newest byte came well after the thaw. That is right only for a reader that was waiting, and so would have been woken.

**Fix.** Any other reader takes input of several segments for stale.

**Test.** `TestAReaderThatWasNotWaitingTrustsNoFreshByte`.
