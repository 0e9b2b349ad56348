# An answer that had waited gave a late expiry

**Fixed.** Wrong answer. Found by a tester of the operator's tools.

**How it showed.** An answer that waited a second in the link made TypeScript's `expiresAt` and C#'s `Expires` a second late.

**Cause.** They added the time left to the answer's arrival, as [Go once did](backup-stretches-expiry.md). All three did the same for a get that is answered from the client's own put.

**Fix.** Both now date an answer by its reading of the cluster clock, as Go does. A put's own time to live counts from when it was sent.

**Cost.** A date can still be late by the quickest trip from a server. That of a client's own put is early by the put's trip and retries.

**Test.** "an expiry is dated by when its answer was made" in `TestRules`, with a mutant for each client.
