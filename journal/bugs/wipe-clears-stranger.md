# `status ID` and `drain` cleared the last copies of a server that was first met after a recovery

**Fixed.** Lost data. Found by a tester of the operator's tools.

**How it showed.** A server with old copies was started after a recovery, and killed while it was saving them to `lost+found/`. If no running server had known its id at the recovery, `status ID` and `drain` said that its disk could be wiped.

**Cause.** Servers [marked](status-id-clears-after-brief-run.md) only the ids that they knew to be down at the moment of the recovery.

**Fix.** They now remember what each id has said. Once there has been a recovery, a stopped server is cleared by its id only if it was heard to have nothing left to save. One that nobody remembers is not cleared either.

**Cost.** After a recovery, a server that stopped before that news had spread, or that ran an older build, can be cleared only by its folder.

**Test.** `TestAServerThatIsFirstMetAfterARecoveryMayHaveMissedIt`.
