# One frozen server fails hundreds of a busy client's calls

**Open.** Failed calls. Found by the outside review.

**How it shows.** One frozen server fails hundreds of calls of a client that makes 5,000 a second.

**Cause,** with lines as of `0160ef0`. No client keeps to the limit of a connection (internal/frontend/frontend.go:20). Each refusal then draws on the budget: client/retry.go:79, sdk/typescript/src/retry.ts:57, sdk/csharp/Runtime/Internal/Exchange.cs:124.

**To try.** Hold calls in the client while a connection has 1,000 under way. By reading, the limit of 16 MiB and a token's rate need the same. Rebuild `examples/plaza/theseus.js`.  No fix has been attempted here yet.

**Test.** `TestAFrozenServerFailsNoCallOfABusyClient`, which is expected to fail.
