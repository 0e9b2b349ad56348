# A held place and a left-out copy wait for each other

**Open.** Hang. Found by a tester, on real processes.

**How it showed.** Under `--survive region`, a recovery left a shard in one region, and held a place back. The former far copy returned. Every write of the shard failed, and so did `put-back`.

**Cause.** A left-out copy must read each of its objects before its server takes a seat, and a held place refuses. The release was an ordinary update, which needs a second region.

**What was fixed.** A release needs none. If that region is then lost, the hold is lost with its release.

Writes still failed after `put-back`. The copy saves its values under `lost+found/`, in the same place, and a commit left a place's proposal only once two regions held it. So the saving stopped for good at 768 KiB.
While a shard lies in one region, a full proposal now lets go of saved values, and of commits from before the recovery (`blocksSaving`). A client's later commit still waits for two regions.
A first guess, that failed calls were repeated too late, was wrong: a retry within a second changed nothing.

**What is left.** The shard takes no writes until `put-back`. The plan doesn't pass over that server, and in the tester's script there is no other. To seat it sooner, its values would have to be saved outside the held place, under other names than today's. That has not been tried.

**Tests.** `TestAReleaseRunsWhileItsShardLiesInOneRegion` and `TestALeftOutCopySavesMoreOfAPlaceThanAProposalHolds`. `TestAShardTakesWritesBesideAHeldPlaceAndALeftOutCopy` shows what is left.
