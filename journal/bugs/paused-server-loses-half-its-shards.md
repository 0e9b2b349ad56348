# With five copies, a paused server's region never gets its shards back

**Open.** A broken promise. Found by a tester of placement. The run on real servers has not been repeated since `50514f07`.

**How it shows.** Each server held about 214 of 256 shards. After a pause of 15 s, that region's two held 120 and 136, and the others all 256, in 3 of 3 runs.

**Cause.** By reading: the stand-in is in another region. Two, one and two copies are in shape, and balance stays within a region.

**Proposed fix.** Let balance cross regions where the seat costs the same.

**Test.** `TestWithFiveCopiesAServerThatWasAwayGetsItsShardsBack` is expected to fail.
