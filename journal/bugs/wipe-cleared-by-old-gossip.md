# `status ID` cleared a disk by what its server had said before

**Fixed.** Lost data. Found by a developer, by reading.

**How it showed.** After a recovery, a server says that it has nothing to save. It is then handed an overruled copy, and dies before its news has spread, or behind a cut. Its disk was cleared for wiping. The loss itself has not been shown on real processes.

**Cause.** A running server can't vouch for what it will hold when it dies.

**Fix.** It gives that word only as its drain ends, after which it takes no copy.

**Cost.** In a cluster that has ever been recovered, a server that stopped without a drain is cleared only by its folder, and a drain takes up to 2 s longer.

**Test.** The end of `TestAKeeperThatMissedARecoveryIsNotClearedForWiping`.
