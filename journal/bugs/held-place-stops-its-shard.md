# A held place and a left-out copy wait for each other

**Open.** Hang. Found by a tester, on real processes.

**How it showed.** Under `--survive region`, a recovery left a shard in one region, and held a place back. The former far copy returned. Every write of the shard failed, and so did `put-back`.

**Cause.** A left-out copy must read each of its objects before its server takes a seat, and a held place refuses. The release was an ordinary update, which needs a second region.

**What was fixed.** A release needs none. If that region is then lost, the hold is lost with its release.

**What is left.** In the tester's script `put-back` now succeeds, but the shard's writes failed for 40 s more, until the run ended. That has not been traced. And before `put-back`, the plan doesn't pass over that server.

**Test.** `TestAReleaseRunsWhileItsShardLiesInOneRegion`.
