# With transactions, an owner didn't know its own lock after a lost answer

**Fixed.** Wrong answer. Found by an outside tester.

**How it showed.** After 15 s without answers, `Release` succeeded and left the object locked, in all three clients.

**Cause.** An owner knew its unanswered renewal by the lock's having the very next version. A sequenced place gives each version a new time.

**Fix.** There, a change of expiry marks its version with the one that it renews: see [the decision](../one-path-for-calls.md).

**Cost.** None. No format changes.

**Test.** The rules "an owner knows its renewal in a sequenced place" and "an owner knows a namesake's in a sequenced place", and `TestARenewalNamesTheVersionBeforeIt`.
