# In a shard that had been recovered, `recover` ignored a damaged member's writes

**Fixed** before any release. Lost data. A tester found it in the first form of [the rules of recovery](../eras.md), on real processes.

**How it showed.** A member with amnesia was alone in having a put, a creation and a delete. After `recover` the two values were under `lost+found/`, and the delete was lost.

**Cause.** A copy that has lost its record knows of no recovery, so it counted as one that had been given up.

**Fix.** Not if the view names its server, since a recovery leaves no seat to a copy that it gives up.

A second tester got round that by draining the damaged server first, as its orphan has no seat. So a version in any copy of unknown age also counts if its tag shows that it was made since the recovery.
The same tester then had the damaged copy replaced by a stand-in, which was half filled at the loss. About 80 of 200 objects from before the first recovery left their names.
Such a copy now [fills the gaps](recover-prefers-scrap-to-whole-copy.md) too.

**Tests.** `TestAMemberThatHasLostItsRecordIsNotGivenUp`, `TestAnOrphanOfAMemberWithNoRecordKeepsItsLaterWrites`, `TestACopyWithNoRecordFillsAStandInsGaps`.
