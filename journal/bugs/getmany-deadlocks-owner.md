# A `GetMany` of an object and its lock deadlocked the owner's put

**Fixed.** Failed calls. Found by an outside tester.

**How it showed.** Both stood still until the lock ran out, in Go and TypeScript.

**Cause.** The put had the object's turn, and needed a renewal. That waited for the `GetMany`, which waited for the put.

**Fix.** A renewal takes no turn. It shows the application nothing, and names a version, so it can undo no write.

**Cost.** None.

**Test.** The rule "a renewal waits for no later GetMany".
