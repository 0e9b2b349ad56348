# A held place and a left-out copy waited for each other

**Fixed.** Hang. Found by a tester, on real processes.

**How it showed.** Under `--survive region`, a recovery left a shard in one region, and held a place back. The former far copy returned. Every write of the shard failed, and so did `put-back`.

**Cause.** A left-out copy must read each of its objects before its server takes a seat, and a held place refuses. The release was an ordinary update, which needs a second region.

**Fix.** A release needs none. If that region is then lost, the hold is lost with its release.

**Not covered.** Until the operator runs `put-back`, the plan still waits for that server, so the shard's other places take no writes.

**Test.** `TestAReleaseRunsWhileItsShardLiesInOneRegion`.
