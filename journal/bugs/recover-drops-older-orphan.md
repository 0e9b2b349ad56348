# `recover` still made a draining server the only copy, if the safe one counted as older

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** Two of three members were lost. The survivor drained, handed its copy on, and said that its data would survive it. The only server that stayed had that orphan, which had taken in a set-aside disk before.
The operator recovered. The leaver became the only member, and the keeper dropped its orphan to copy the same bytes again. If the notice ran out first, the shard's objects were gone.

**Cause.** [A recovery looks for an heir in the leaver's place](recover-drops-orphan-of-drainer.md), but `successor` in `rescue/leavers.go` passed over every server with an older copy, since a merge takes no deleted objects out of a former member's.
It does take them out of an orphan, but the census didn't say which copies were orphans. And an orphan is as old as its oldest source (`Backdate`), though it has all that the leaver has.

**Fix.** The census says so (`StrayCopy.Orphan`), and an older orphan's server can be the heir. The leaver's copy is merged first, and its fence takes deleted objects out of the orphan.
Such a server is no worse a choice than an empty one, which would take the orphan in and judge it [by the same evidence](recover-undeletes-just-updated.md). To prefer an empty one [made a long recovery change its heir](recover-never-ends-beside-handoff.md).

The leaver is still the heir if every other live server has a former member's copy, or amnesia. Those refuse a handoff too, so by reading the leaver has not said that its data is safe.

**Cost.** One more field in gossip. An older build leaves it out, and is passed over as before.

**Tests.** `TestARecoveryKeepsTheOnlyOrphanThoughItCountsAsOlder` and `TestAnOrphanThatTakesALeaversPlaceBringsNoDeletedObjectBack` in the simulator, with the old rule as a planted bug.
