# A large pipeline from a blocking Redis client hangs, and is then half applied

**Open.** Crash or hang. Found by the outside review.

**How it shows.** A Redis pipeline of tens of megabytes each way hangs, half applied.

**Cause,** with lines as of `0160ef0`. `submit` waits for room in the window (internal/frontend/resp/pipeline.go:80), while `flush` waits for the client.

**To try.** While a write is blocked, go on reading into memory that is charged to the connection. That only moves the limit, so state it in the guide. No fix has been attempted here yet.

**Test.** `TestAPipelineThatIsWrittenBeforeItIsReadEnds`, which is expected to fail.
