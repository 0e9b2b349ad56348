# A headset's writes under its own prefix made handovers drop other users' objects

**Fixed.** Lost data. Found by the outside review.

**How it showed.** A headset that could read a place and write only its avatar made 482 empty puts. Three clean drains then dropped 200 of 200 objects of other users.

**Cause.** A handover skips the buckets whose digests match, and a digest was the XOR of public hashes. A tag range of one microsecond tells a client its tag beforehand, so it could solve for writes that made a bucket look empty.

**Fix.** Digests are keyed with a secret of the servers. [digests.md](../digests.md) has the rule and its cost.

**Test.** `TestSteeredDigestsHideNothing` in the simulator, and `TestEachClusterHasADigestKeyOfItsOwn` for real servers.
