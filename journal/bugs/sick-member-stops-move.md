# A space never moves away from a sick server, and `status` says "Settled"

**Open.** A broken promise. Found by a tester of placement. The run on real servers has not been repeated since `50514f07`.

**How it shows.** One disk of a home's two took 300 ms to sync. No copy had moved after 45 s, in 3 of 3 runs.

**Cause.** By reading: an evicted server counts as leaving, so `spread` skips its shards, and `evict` looks only in its own region. `status` counts only planned moves.

**Proposed fix.** A member that keeps its seat bars no other move, and "Settled" means in shape.

**Test.** `TestASpaceMovesAwayFromASickServer` is expected to fail.
