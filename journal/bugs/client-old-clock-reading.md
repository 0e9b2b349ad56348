# A client that had stood still took an old reading for the cluster clock

**Fixed.** Failed calls. Found by a tester of the fixes.

**How it showed.** After a burst had frozen a TypeScript client for many seconds, its next put once ended as unknown on a healthy cluster. That run was not traced, but a script shows this cause in Go and C#.

**Cause.** After 10 s, any reading replaced the estimate, even one that had waited in the socket all that time. The next write was then born too long ago to be retried, just when a false alarm was likely to make it need a retry.

**Fix.** In all three clients, such a reading sets the estimate back by 2 s at most. A refusal still sets it at once.

**Cost.** An estimate that is up to 5 s ahead now takes up to 30 s to come right, where it took 10. Writes are that much slower meanwhile.

**Test.** "an old reading of the clock is ignored" in `TestRules`.
