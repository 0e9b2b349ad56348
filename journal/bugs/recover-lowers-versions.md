# After `recover`, a name was created again with a lower version

**Fixed.** Wrong answer. Found by an outside tester, on real processes.

**How it showed.** A lock is written, deleted and collected. An outdated former member and a newer set-aside disk survive. After `recover` the lock was created below its first version.

**Cause.** `Collected` had two jobs: to say what a whole copy knows to be deleted, and to be the time at which updates create objects. For the sake of the first, a merge threw away a partial source's.

**Fix.** `Vouched` has the first job. `Collected` rises to every source's, and a sole heir raises it to its floor.

**A false lead.** The tester's script once timed out on the prototype, waiting for 1,500 tombstones to go. Its first step alone does that on `a7246072` too, where two such runs ended with 54 and 38 left.
A round takes only tombstones that are old enough, and fewer than 64 start no other.

**Test.** `TestAnHeirCreatesObjectsAboveAllThatItsSourcesCollected`.
