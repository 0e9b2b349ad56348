# `status ID` cleared a disk with the last copies, once its server had run for a moment

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** A server that had [missed a recovery](status-id-clears-stopped-keeper.md) was started, and killed while it was still saving to `lost+found/`. `status ID` then said that its disk could be wiped, with hundreds of values unsaved.

**Cause.** The others took their mark off as soon as gossip listed the server as running.

**Fix.** Each server tells gossip a count of the recoveries that it knows of, or zero while it has an overruled copy to go through. The mark goes only when that count has reached the asked server's own.
If the news is lost, the mark stays, and the answer asks for the folder.

**Cost.** One more field at the end of a member's gossip. An older build doesn't send it, so its disk can be cleared only by its folder. A drain waits up to a second if the count has just changed.

**Tests.** `TestAServerHasMissedARecoveryUntilItHasSavedWhatThatLeftOut`. `TestAKeeperThatMissedARecoveryIsNotClearedForWiping` shows that the mark does go.
