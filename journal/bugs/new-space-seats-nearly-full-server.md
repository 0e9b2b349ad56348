# A new space puts half its shards on a server that is over 90% full

**Open.** A broken promise. Found by a tester of placement. The run on real servers has not been repeated since `50514f07`.

**How it shows.** A server at 91%, beside an empty one, got 32 of 64 new shards, in 3 of 3 runs.

**Cause.** By reading: `keepFit`, in `placement/layout.go`, leaves unfit servers out only if enough remain for a home, though this space needs fewer.

**Proposed fix.** Ask for as many as the space's shape puts in that region.

**Test.** `TestANewSpaceAvoidsANearlyFullServerThatHasOneNeighbour` is expected to fail.
