# A `restart` that had done part of its work said that nothing was changed

**Fixed.** Wrong answer. Found by a review of the known issues.

**How it showed.** `restart --all` restarted some servers, and then failed with exit status 1, which tells a script that nothing was changed. The fleet then ran two releases.

**Cause.** `Roll` returned the same kind of error before its first order and after it.

**Fix.** Any failure after a server has or may have been asked to restart exits 4.

**Test.** `TestARollThatFailsSaysWhetherItHasRestartedAnything`.
