# `status ID` could clear a server that had gained an overruled copy

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** In a unit test. After a recovery a server said that it had nothing to save. Then it said that it had a copy to go through, as when it is started with another set-aside disk, and stopped. It was still cleared for wiping.

**Cause.** The others [remembered](wipe-clears-stranger.md) the highest count that it had given.

**Fix.** They remember the last.

**Cost.** After a recovery, a server that is restarted and killed before it has given its count again can be cleared only by its folder. A server that died before its news had spread was [judged by what it said before](wipe-cleared-by-old-gossip.md).

**Test.** `TestAServerThatGainsAnOverruledCopyHasMissedARecoveryAgain`.
