# A place that was held back made a finished drain look failed

**Fixed.** Broken promise. Found by a tester of the fixes.

**How it showed.** After a recovery had [held places back](../whole-places.md), a server drained and exited 0. `drain` exited 6, and said that another server couldn't read some values.

**Cause.** Holds were counted as damaged values, so that `status` would ask for their names.

**Fix.** Gossip has a flag of its own for them.

**Test.** `TestATornPlaceIsHeldBackUntilAnOperatorReleasesIt`.
