# After `replicas 3`, `status` cleared the only far copy of some writes, and `recover` ignored it

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** Two of five copies were outside the home. One was behind a slow link, and `replicas 3` removed the other, which then crashed. `status` said that its disk could be wiped. After the home's loss and `recover`, 176 and 190 of 200 acknowledged objects read as absent.

**Cause.** Only a newcomer was marked, and a removal has none.

**Fix.** `nextConfig` marks the far members that stay whenever one goes without a successor. A marked member of a shard with a home pulls from a majority before it takes the mark off, even if its copy is complete. See [the rule](../releasing-copies.md).
That was not enough: with four members, three complete ones at home still passed for all the copies, and `status` cleared the disk. A shard with a home is now short of a copy while any mark names a former member.

**Cost.** One more comparison and one more handover for such a removal. The fall from four copies to three waits until the far copy has caught up.

**Test.** `TestAFarCopyThatOutlastsAnotherCountsOnlyOnceItHasCaughtUp`. The tester's script waited for three copies, which now come only once the danger has passed. It was rerun waiting for the far copy's removal instead.

The finder's script waited for three copies, which now come only after the catch-up. A tester who didn't write the fix made it wait for the removal instead, and the bug was absent in one run.
