# After `recover`, a name was created again with a lower version

**Fixed.** Wrong answer. Found by an outside tester, on real processes.

**How it showed.** A lock is written, deleted and collected. An outdated former member and a newer set-aside disk survive. After `recover` the lock was created below its first version.

**Cause.** `Collected` had two jobs: to say what a whole copy knows to be deleted, and to be the time at which updates create objects. For the sake of the first, a merge threw away a partial source's.

**Fix.** `Vouched` has the first job. `Collected` rises to every source's, and a sole heir raises it to its floor.

**Test.** `TestAnHeirCreatesObjectsAboveAllThatItsSourcesCollected`.
