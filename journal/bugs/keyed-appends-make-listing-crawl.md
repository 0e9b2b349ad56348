# After appends with an `Idempotency-Key`, listing twenty objects takes 20 s

**Open.** Slow calls. Found by a tester of logs. The run on real servers has not been repeated since `50514f07`.

**How it shows.** After 1,000 keyed appends in a space of 256 shards, `theseus list` took 20.8 s and not 0.3, in 3 of 3 runs.

**Cause.** By reading: keys' records sort just before logs'. A shard's page ends when it has any entry and meets a log's record (`register/index.go`), so the shards are asked one at a time.

**Proposed fix.** Skip every hidden range within a shard's page, and never end a page at one.

**Test.** `TestAShardsPageDoesNotEndAtTheRecordsOfLogs` is expected to fail.
