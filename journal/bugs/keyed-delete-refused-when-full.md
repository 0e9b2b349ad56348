# On a full cluster, a delete with an `Idempotency-Key` is refused

**Open.** Failed calls. Found by a tester of HTTP. The run on real servers has not been repeated since `50514f07`.

**How it shows.** All 60 deletes failed in 3 runs, with a message that deletes still work.

**Cause.** By reading: the key's record is a new name, and is created first (`web/keys.go`).

**Proposed fix.** Take what a delete needs from the reserve that deletes have.

**Test.** `TestAFullClusterTakesADeleteWithAKey` is expected to fail.
