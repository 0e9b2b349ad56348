# A held place and a left-out copy wait for each other

**Fixed.** Hang. Found by a tester, on real processes.

**How it showed.** Under `--survive region`, a recovery left a shard in one region, and held a place back. The former far copy returned. Every write of the shard failed, and so did `put-back`.

**Cause.** A left-out copy must read each of its objects before its server takes a seat, and a held place refuses. The release was an ordinary update, which needs a second region.

**Fix, in three steps.** A release needs none. If that region is then lost, the hold is lost with its release.

Writes still failed after `put-back`. The copy saves its values under `lost+found/`, in the same place, and a commit left a place's proposal only once two regions held it. So the saving stopped for good at 768 KiB.
While a shard lies in one region, a full proposal now lets go of saved values, and of commits from before the recovery (`blocksSaving`). A client's later commit still waits for two regions.
A first guess, that failed calls were repeated too late, was wrong: a retry within a second changed nothing.

The shard still took no writes until `put-back`. Now, while it lies in one region, a member answers a server's own read or write in a held place with a verdict (`savesOutsidePlace` in `node/rescue.go`).
A read gets the tag that the member has stored, so that only what the shard lacks is saved. The write is repeated as `lost+found/held/{}/NAME.VERSION.N`, whose empty `{}` keeps it out of the place.

A tester of that fix found the same hang beside a far copy that had died, with or without a hold: both ways out counted the dead member as a second region.
So while the far copy is down, a copy saves outside any place that has a tag. To let the proposal go instead would have left gaps in a far copy that was only cut off.
That first turned a server's own reads away too. Another tester showed that a set-aside disk then got no vouching, and filled its server. Those reads now pass, unless the place is held.

**Not chosen.** To let those calls through the hold would put a flag in every message of a place's agreement, and would decide its undecided commit. To have the plan pass over that server helps only if there is another.

**Cost.** Those values have other names, where `put-back` doesn't look for a displaced one. A server that restarts after the release, and still has the copy, saves them again under the usual names.

**Tests.** `TestAReleaseRunsWhileItsShardLiesInOneRegion`, `TestALeftOutCopySavesMoreOfAPlaceThanAProposalHolds`, `TestAShardTakesWritesBesideAHeldPlaceAndALeftOutCopy`, `TestALeftOutCopyIsSavedBesideADeadFarCopy` and `TestAPlaceIsReleasedWhileALeftOutCopyIsBeingSaved`.
