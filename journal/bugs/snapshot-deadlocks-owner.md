# A transaction on an object and its lock deadlocked the owner's put

**Fixed.** Failed calls. Found by an outside tester.

**How it showed.** Both stood still until the lock ran out.

**Cause.** The transaction had the lock's turn and waited for the object's. The put had that, and its renewal waited for the lock's.

**Fix.** A renewal takes no turn. It shows the application nothing, and names a version, so it can undo no write.

**Cost.** None.

**Test.** `TestARenewalWaitsForNoLaterCommit`.
