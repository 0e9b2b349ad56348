# A recovery crashed a former far copy that was taking its seat back

**Fixed.** Crash. Found by the simulator, in seed 370 of `TestNoAcknowledgedWriteIsLostWithARegion`.

**How it showed.** A home was destroyed. `recover` chose as an heir a server that had been voted out before its far copy caught up, and was trying to reclaim that seat. The server stopped on the assertion "a copy never goes from reclaiming to stand-in".

**Cause.** Only complete copies used to reclaim. When incomplete far copies were allowed to, the table of roles wasn't told.

**Fix.** A reclaiming copy may become whatever a voted-out one may.

**Test.** `TestAnyViewSuitsAnyRole` now starts from such a copy too.
