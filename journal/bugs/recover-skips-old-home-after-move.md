# After a `space move`, `status` cleared the only far copy of some writes, and `recover` ignored it

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** A space moved from a to c under writes, with its far copy in b behind a slow link. A server of the old home crashed, and `status` cleared its disk. After the new home's loss and `recover`, 106 and 95 of 320 acknowledged objects read as absent.

**Cause.** Halfway through, a and c acknowledged writes without b. The last step marked only the newcomer in c.

**Fix.** As for [a removal](recover-skips-removed-far-copy.md): the member in b is marked too, and its mark names the leaver.

**Cost.** One more comparison and up to one more handover for each shard that moves.

**Test.** `TestAFarCopyThatAMovePassesByCountsOnlyOnceItHasCaughtUp`.
