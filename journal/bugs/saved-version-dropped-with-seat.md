# A version that was saved under `lost+found/` was dropped with its server's seat

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** With real servers. An acknowledged value was left on one disk, which refused to read it, and a catch-up [saved it unread](two-bad-sectors-stop-catch-up.md).
That server was drained, as the runbook says, or was down for long enough to be replaced. It dropped its copy, and the value was gone though the error passed.

**Cause.** A save is no write. It is on one copy until another pulls it, and a handover pulls from a majority only. A version that had been read was exposed too, until the next round of anti-entropy.

**Fix.** A copy without a seat, be it a former member's or an orphan, is kept until a quorum has each version that it has saved (`reconfig/saved.go`). Its server reads each as a client would,
and writes it if the shard has no record of it (`rescue/saved.go`). It waits for a value that its disk refuses, until the error passes or an operator deletes the saved object.
The store now logs that object's name, which it left out if it had named another on the same page.

Two related mistakes:

- A recovery's merge took a saved version for a deleted one if its tag was under the last collection. It now keeps it, as it does those that are in doubt.
- Each request for a refused value left one more load waiting, and 16,384 of those stop a server. A saved version is never given up, so nothing ended that.
  A request that its sender repeats now starts no load once the error has lasted 10 s (`LoadUnlessRefused`).

**Cost.** No format or message changes. A drain takes a read more for each saved version, and doesn't end while the only copy of one is refused. A server that slept through the delete of a saved version,
and through the collection of that tombstone, saves it again. A version that is handed on by a write has a new tag, so a doubt can no longer go back to it unaided.

What an earlier release has saved, as `lost+found/NAME.N`, can't be told from a client's object, and is left to anti-entropy. A release that can't save unread would retract such a value, and so [is kept off that disk](downgrade-retracts-saved-version.md).

**Tests.** `TestTheOnlyCopyOfASavedVersionOutlastsItsSeat`, `TestADeleteEndsTheWaitForASavedVersion` and `TestLoadsOfARefusedValueDoNotPileUp` in the simulator; `TestAMergeKeepsADisplacedVersionWithAnOldTag`.
