# A restore ran at under half of its earlier pace

**Fixed.** Failed calls. Found by CI.

**How it showed.** In `TestAnOperatorsDay -full`, a restore with `--parallel 32` had written 98% of its objects when its 90 s ran out.

**Cause.** [A restore now writes conditionally](ops-restore-keep-overwrites.md), which takes two round trips, with as many objects under way as before.

**Fix.** `--parallel` now counts objects for each round trip, so a restore that writes conditionally has three times as many under way. The bound on its bytes is the same.
In a later run the backup took 81 s of its 90, probably from the far region. It had one batch under way, which waits for its slowest read, and now has one more.

**Test.** The same one, unchanged.
