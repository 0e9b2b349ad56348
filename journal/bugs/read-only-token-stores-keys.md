# A token that could only read made the servers store its keys

**Fixed.** Security. Found by a tester.

**How it showed.** 200 commits of two checks over HTTP, each with a new `Idempotency-Key`, took 256 KB of names for ten minutes.

**Cause.** A reader's checks are [answered from a snapshot](read-only-checks-fill-names.md). If that is too large they go on as a commit, and that passed through the layer which stores keys.

**Fix.** That layer passes over a commit whose token may change none of its names. It changes nothing, so it is safe to repeat. Such a commit still uses the records that its place has anyway.

**Not chosen.** A snapshot without values would need a new request between servers. To refuse the checks would fail a reader's large reads.

**Cost.** None.

**Test.** `TestAReadersKeyIsNotStored`.
