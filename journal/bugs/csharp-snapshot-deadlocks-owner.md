# In C#, a snapshot of an object and its `/owner` deadlocks the owner's put

**Open.** Failed calls. Found by a tester of the clients. It still showed at `6052254e`.

**How it shows.** Both calls stood still for 4.9 s, in 3 of 3 runs.

**Cause.** By reading: C# renews by an ordinary call, which queues behind the snapshot. That waits for the put, which needs the renewal. Go and TypeScript were fixed earlier.

**Proposed fix.** A renewal takes no turn, in any client. Make `TestARenewalWaitsForNoLaterCommit` a rule of the conformance suite.
