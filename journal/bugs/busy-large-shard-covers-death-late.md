# A large, busy shard lost its majority to two deaths 6 s apart

**Fixed,** up to about 10,000 writes a second in one shard. A broken promise. Found by a tester of large shards.

**How it showed.** A shard of 300,000 names took 3,000 writes a second. A death was not covered in 6 s, and a second one then stopped the shard. At 150 writes a second it was covered in 1.5 s.

**Cause.** The survivors differ in the writes that the dead member was passing on. A copy remembered only its last 1,024 to 2,048 [changed names](../large-shards.md), which was under a second's. So the fill could explain no bucket, and listed the whole shard, a page in each round trip.

**Fix.** A copy keeps its earlier generations of names for 5 s, up to 32 of them and 3 MB (`register/recent.go`). It sends them all only in a joint view with a silent member. Other pulls send those of the last 0.4 s.
The case above was then covered in 3.3 s, in one run on a crowded machine, and survived the second death.
In a unit test with 100,000 names and 10,000 writes a second, the pull took 5.1 s before, and now takes under half a second.

**Cost.** Memory for 5 s of changed names in each large shard, and one larger exchange after a death.

**Test.** `TestADeathInABusyShardIsCoveredInAFewRoundTrips`.
