# A long `MGET` or `DEL` outruns an ordinary token's rate

**Open.** Failed calls. Found by a tester of Redis clients.

**How it shows.** An idle token's `MGET` of 3,000 keys failed in 9 of 9 calls, and release 0.4 serves it. `del-in-place-exceeds-token-rate`: a `DEL` of 800 keys, of which 720 existed, left 432 to 666 in 4 of 4 runs.

**Cause.** By reading: `widen`, in `resp/several.go`, fits the reads under way to the allowance once, and keeps that width for every round trip. A deleted key costs up to five requests, for the server's own guesses.

**Proposed fix.** A command that the server splits waits for its token's allowance, and pays once for each key that it names.

**Test.** `TestAnIdleTokenMayReadThreeThousandKeysInOneMGet` is expected to fail.
