# A server that slept through a recovery vouches for a write that was lost

**Open.** Wrong answer. Found by a tester of known issues. The run on real servers has not been repeated since `50514f07`.

**How it shows.** Eight servers without seats were frozen through a recovery. Of about 110 repeats, 18 to 37 got 200 though their counters were absent, in 3 of 3 runs. This is what [`key-vouches-for-lost-write`](key-vouches-for-lost-write.md) left.

**Cause.** By reading: `web/keys.go` compares the ticket with this server's own view of the object's shard, and asks that shard nothing.

**Proposed fix.** Read the object's version before repeating a recorded success, and compare the recoveries afterwards. That costs only repeats a round trip.

**Test.** `TestAServerThatMissedARecoveryVouchesForNoLostWrite` is expected to fail.
