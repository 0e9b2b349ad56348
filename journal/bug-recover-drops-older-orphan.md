# `recover` still makes a draining server the only copy, if the safe one counts as older

**Open.** Lost data. Found by a tester of the fixes.

**How it shows.** Two of three members are lost. The survivor drains, hands its copy on, and says that its data will survive it. The only server that stays has that orphan, which took in a set-aside disk before.
The operator recovers. The leaver becomes the only member, and the keeper drops its orphan to copy the same bytes again. If the notice runs out first, the shard's objects are gone.

**Cause.** [A recovery looks for an heir in the leaver's place](bug-recover-drops-orphan-of-drainer.md), but `successor` in `rescue/leavers.go` passes over every server with an older copy, since a merge takes no deleted objects out of a former member's.
It does take them out of an orphan, but the census doesn't say which copies are orphans. And an orphan is as old as its oldest source (`Backdate`), though it has all that the leaver has.

**Attempts.** No fix has been tried yet.

**Design of a fix.**

1. Give `rescue.StrayCopy` a flag `Orphan`, which `Strays` sets from `Orphaned()` for the server's own copy. It is one more field in gossip's strays. An older build leaves it out, and is passed over as now.
2. In `successor`, a copy with that flag doesn't count as older. Its server is still the second choice, after one with no older copy, since a mixed orphan may leave objects [in doubt](bug-recover-undeletes-just-updated.md).
3. The rest is there. `sources` has the leaver's whole copy merged first, `dropCollected` takes deleted objects out of the orphan by that copy's fence, and `settleOrphan` gives the orphan its vote. A recovery takes this course now if the leaver is killed just before.
4. Add a scene in which the old disk has an object that was deleted and collected since, which must stay deleted. Plant the old rule.

The leaver would still be the heir if every other live server has a former member's copy, or amnesia. Those refuse a handoff too, so by reading the leaver has not said that its data is safe, and the recovery drops no copy of it.

**Test.** `TestARecoveryKeepsTheOnlyOrphanThoughItCountsAsOlder` in the simulator, an expected failure. With an empty server added, or the leaver stopped, before the recovery, the same scene loses nothing.
