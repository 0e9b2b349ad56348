# After its server dies, a Redis client's transaction commits without its `WATCH`

**Open.** Wrong answer. Found by a tester of known issues. The run on real servers has not been repeated since `50514f07`.

**How it shows.** The balance was 100, a rival added 1,000, and `EXEC` left 90: in 4 of 4 runs, and once with ioredis 6.2 itself. Real Redis does the same, but here deaths are routine.

**Cause.** A watch lives in its session (`resp/multi.go`), and `mayFinishMulti` covers only a planned stop.

**Proposed fix.** Refuse the first `EXEC` of a connection that has sent no `WATCH`, if it was opened within 10 s of a peer's broken link or of this server's start.

**Test.** `TestATransactionWhoseWatchDiedWithItsServerCommitsNothing` is expected to fail.
