# A `DEL` of many keys fails, because one rival deleted them first

**Open.** Failed calls. Found by a tester of Redis clients. The run on real servers has not been repeated since `50514f07`.

**How it shows.** Two clients cleared the same 100 keys of a place, 80 ms from a majority. One failed in 9 of 9 pairs.

**Cause.** A failed commit tells of one step, and `resp/transaction.go` corrects that key alone. So each stale guess costs a round trip. A trial patch proved it.

**Proposed fix.** After any wrong guess, look at all the guessed keys again.

**Test.** `TestADelThatOneRivalForestalledTakesFewCommits` is expected to fail.
