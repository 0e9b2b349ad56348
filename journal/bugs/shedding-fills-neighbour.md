# A server at 96% fills its neighbour past 100%, and writes are refused

**Open.** Failed calls. Found by a tester of placement.

**How it shows.** Two servers at 96% and 86% went to 72% and 107% with no calls, and 24 of the next 40 puts were refused, in 3 of 3 runs.

**Cause.** By reading: `shed`, in `placement/room.go`, takes any server under 90% for one with room, whatever the shard's size.

**Proposed fix.** Let the newcomer refuse an optional shard that would leave it fuller than the giver was.

**Test.** `TestSheddingAShardFillsNoNeighbour` is expected to fail.
