# After one lost race, a key's `MGET`s and transactions crawl for as long as the load lasts

**Open.** Crash or hang. Found by a tester of Redis clients. The run on real servers has not been repeated since `50514f07`.

**How it shows.** `one-lost-race-stalls-mgets`: after two transactions had contended once, 200 clients' reads fell from 820 a second to 24. `one-write-serializes-transactions`: after a key had changed, transactions that only read it fell from 300 a second to 11. Neither had healed after 30 s, in 3 of 3 runs.

**Cause.** The loser opens a line for the key (`resp/rivals.go`), which ends only when it is empty. Whoever reads the key joins it, and `atomically` marks even `MGET` as a write. A trial patch proved the first, and the second was read.

**Proposed fix.** Join a line only for a key that the transaction writes, and end one in which nobody has lost lately.

**Test.** `TestAnMGetWaitsInNoLineOfWriters` is expected to fail. It shows only the first of the two.
