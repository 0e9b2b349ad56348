# Enough unknown commits hung all of a Go client's writes

**Fixed.** Hang. Found by an outside tester.

**How it showed.** After 90 commits of 128 names had ended as unknown, no write returned.

**Cause.** A commit was filed under each name, but evicted by its first. Once that had gone, the loop removed nothing, and kept the mutex.

**Fix.** The limit counts writes, and eviction removes a write from everywhere that it is filed.

**Cost.** The 10,000 writes may have more names between them, and so take more memory.

**Test.** `TestTheOldestUnknownCommitsAreWithdrawn`, since [none is forgotten any more](unknown-writes-forgotten.md).
