# Beside a handoff, a `recover` of over a minute began its merges again and again

**Fixed.** Crash or hang. Found by a tester of the fixes.

**How it showed.** In one run on real servers, `recover` had not ended after 190 s beside a slow handoff. That run was not repeated. The simulator shows two ways to it.

**Cause.** A long recovery is a series of calls, and each takes a census and chooses again.

1. A merge is named by [its source's sum](recover-retry-skips-merge.md). An orphan that a leaver is handing on has a new sum at each call, so one that took longer than a call to read was never finished.
   The handoff need not end either: it begins again whenever a client's failing update makes the leaver promise.
2. A [leaver's successor](recover-drops-orphan-of-drainer.md) counted as older once it had begun to take in a set-aside disk. The next call preferred another server, and began from nothing, once for each spare server.

**Fix.**

1. A call that follows another within 2 s names each merge by the sum that the series first saw (`rescue/series.go`). What an orphan gains comes from another copy, which the recovery reads too.
   That holds only while the other is there, so as soon as any copy has gone, the current sums count again. The heir is still asked at each call, so one that has restarted merges afresh.
2. An orphan's age doesn't count in the choice of a successor.

**Cost.** None was measured. A handoff still shares its link with the recovery.

**Tests.** `TestALongRecoveryKeepsItsPlaceInAnOrphanThatChanges`, `TestALongRecoveryKeepsWhatAnOrphanHasGainedFromALeaver` and `TestALongRecoveryKeepsItsHeir` in the simulator, with planted bugs.
