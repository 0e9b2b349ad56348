# After a recovery, a repeat with an `Idempotency-Key` counts twice

**Open.** Wrong answer. Found by a tester of known issues. The run on real servers has not been repeated since `50514f07`.

**How it shows.** Of about 80 adds that had survived a recovery, 4 to 15 counted twice, each with 200, in 5 of 5 runs.

**Cause.** By reading: `web/keys.go` names the record by a digest, so it is usually in another shard than its object. An absent record is taken for a new key.

**Proposed fix.** Keep the record in its object's shard, and back it up with the object. That also ends [the opposite mistake](sleeper-vouches-for-lost-write.md).

**Test.** `TestARepeatTakesEffectOnceThoughOtherShardsWereLost` is expected to fail.
