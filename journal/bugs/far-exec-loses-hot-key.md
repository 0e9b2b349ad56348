# A far region's `EXEC` can lose a hot key until its deadline

**Open.** Failed calls. Found by a developer.

**How it shows.** Clients in three regions repeat `MULTI`, `GET k`, `INCR k`, `EXEC`. Some calls get `UNAVAILABLE` after 5 s, having applied nothing. In Redis such a transaction never fails.

**Cause.** The frontend reads the key, and commits if it is unchanged. The key changes in every round trip of the nearest region, so a far client wins only under a claim.
A name is claimed for at most a quarter of the time, which is less than one far win a second, and all who keep losing share those.

**Attempts.** Backoff, and then claims: [the numbers](../transactions-everywhere.md#running-a-multi). More time for claims would be taken from every other writer.
The next thing to try is for a server to run all its waiting transactions on a place in one draft, so that one claim serves them all.

**Test.** `TestAFarRegionsExecGetsAHotKey`, an expected failure. It requires in any case that the total is that of the calls which succeeded.
