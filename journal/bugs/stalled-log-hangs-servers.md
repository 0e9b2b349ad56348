# A server whose log wasn't read hung

**Fixed.** Hang. Found by an outside tester.

**How it showed.** With its pipe full, a server never ended its drain, and others didn't come back after a cut.

**Cause.** Whoever logged wrote to standard error itself, under the handler's lock. So did the last message on the way out.

**Fix.** Every line of `server` and `controller` passes through `logqueue`: 1 MB waits, the rest is dropped and counted, and an exit waits 2 s at most.
A plain queue would lose the lines just before a panic or a kill, which are the ones that are needed. So a line with none before it is awaited for 10 ms. A stall costs that once.

**Limit.** The runtime prints a panic by itself, so a server that panics beside a full pipe stands still instead of exiting. Its peers take it for dead.

**Tests.** `TestAServerOutlivesTheReaderOfItsLog/stalled`, and those of `logqueue`.
