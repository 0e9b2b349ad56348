# redis-py's `transaction()` pays twice when its server dies

**Open.** Wrong answer. Found by a tester of Redis clients. The run on real servers has not been repeated since `50514f07`.

**How it shows.** A payment of 10 from 100 returned `[True]` and left 80, in 13 of 15 deaths behind a balancer. That was redis-py 4.3.4, with the guide's settings.

**Cause.** While it watches keys, redis-py reports a broken connection as `WatchError`, which otherwise means that nothing was applied. Any loop on that error runs again, whatever `Retry` says.

**Proposed fix.** No server can tell. The guide needs a recipe, tested with the real library, that treats such an error as unknown or writes an id in the transaction.

**Test.** `TestRedisPysTransactionPaysOnce` is expected to fail.
