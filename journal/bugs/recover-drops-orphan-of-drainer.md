# `recover` made a draining server the only copy, and the safe one was dropped

**Fixed.** Lost data. Found by a tester of the operator's tools.

**How it showed.** Two of three members were lost. The survivor drained, handed its copies on, and logged that its data would survive it. The operator recovered, and the survivor was reclaimed a few seconds later. Up to 363 of 1,500 objects were gone.

**Cause.** The forced configuration was the draining member alone. Its answer was then a quorum, so the keeper dropped its orphan, and began to copy the same bytes again.

**Fix.** A recovery makes no draining server an heir if another server can be (`rescue/leavers.go`). The leaver's copy is merged like a stray one, into a member that stays, or else into the server that its handoff prefers.
That is the course that a recovery takes had the leaver been killed just before. The same holds for a draining keeper of an orphan. A recovery's merge now goes ahead of a handoff's, which begins again whenever its source changes.

To keep the orphan instead would keep its server out of the shard. To let it join with the orphan could bring deleted objects back.

**Cost.** Such a recovery reads the leaver's copies once more before the shards serve. The leaver then goes through them as through any [overruled copy](known-recover-drops-orphan.md), before its drain ends.
A leaver is still the heir if every other live server has a former member's older copy of the shard, from which no merge could remove deleted objects, or has amnesia in it. [An older orphan will do](recover-drops-older-orphan.md).

**Test.** `TestARecoveryKeepsACopyOffADrainingServer` in the simulator, with a planted bug.
