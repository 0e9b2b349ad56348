# A server that woke could try a retired one three times

**Fixed.** A broken promise. Found by CI, in `TestSleepersCatchUpInOneJump`.

**Cause.** After a pause, gossip throws its list away and tries each old address once. But memberlist's own timers all ring on waking, and its exchange of lists and its ping by TCP each dialled from the old list.
The connection was discarded only after it had been made. We found this by reading: 17 short runs on busy cores showed a second attempt twice, and no third. So it is not proven to be what CI met.

**Fix.** A session whose list is out of date dials nobody.

**Test.** `TestAListFromBeforeAPauseIsNotDialled`.
