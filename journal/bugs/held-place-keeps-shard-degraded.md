# One held place keeps its whole shard at two copies, and stops a drain

**Open.** Crash or hang. Found by a tester of recoveries. The run on real servers has not been repeated since `50514f07`.

**How it shows.** With three live servers the shard had two members for the 70 s that were watched, and three 5 s after `put-back`, in 3 of 3 runs.

**Cause.** The returning copy reads each object in order to save it, which the hold refuses. `node/rescue.go` lets it past only under `--survive region`. A trial patch proved it.

**Proposed fix.** Save outside a held place in every space.

**Test.** `TestAHeldPlaceKeepsNoServerFromItsShard` is expected to fail.
