# In an outage, C#'s `ReleaseAsync` took twice the client's timeout

**Fixed.** Slow calls. Found by a tester of the clients.

**How it showed.** With no majority and an owner's put under way, it ended after 10 s, with a timeout of 5.

**Cause.** It waited for the put, and then for the lock's removal, each with a timeout of its own.

**Fix.** It ends as unknown after one timeout, as in the other clients. The removal goes on.

**Test.** "a release behind a put ends in time" in `TestRules`, with a mutant.
