# After a write-off, the simulator misses a delete whose tombstone was collected

**Fixed.** A false alarm in a test. Found by a developer, in a soak of the bank's seeds.

**How it showed.** At `d7f72b0e`, seed 7000501763 failed with "a client was told of {b0}i0 at …, which only disks in [c] have".

**Cause.** The product was right. That version was a tombstone, which all three members, in two regions, stored and then collected. Their horizons covered it to the end.
The oracle counts a disk with no record as having the newest collected tombstone. When the place's lost proposal was written off, it forgot which had been collected, but not what clients had been told.

**Fix.** It forgets both at a recovery, and neither at a write-off. No check was dropped. With that change alone, the seed passes at `d7f72b0e`.

**Test.** `TestACollectedDeleteIsInTwoRegionsAfterAWriteOff`.
