# While the login service is down, a client with a valid token can't change servers

**Open.** Failed calls. Found by a tester of tokens.

**How it shows.** The Go and TypeScript clients had tokens for an hour. The login service stopped and their server was drained. Every add then failed, in 3 of 3 runs.

**Cause.** By reading: in all three clients, a round of dials ends if the source fails. The token in use is never tried.

**Proposed fix.** Keep the last accepted token, and dial with it when the source fails or is slow.

**Test.** `TestAClientChangesServersWhileItsTokenSourceFails` is expected to fail.
