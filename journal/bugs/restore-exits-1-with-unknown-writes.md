# A restore with writes of unknown outcome exited 1

**Fixed.** Broken promise. Found by an outside tester.

**How it showed.** All servers were killed during a restore. It had written hundreds of objects, named 16 more as unknown, and exited 1.

**Cause.** The status came from the kind of the last error. A full cluster or an expired token likewise gave 3 or 5, which also mean that nothing was applied.

**Fix.** An unfinished restore exits 4 if it has, or may have, written an object or made a space. Only otherwise does the error's kind count.

**Cost.** None.

**Test.** `TestARestoresStatusGoesByWhatItMayHaveApplied`.
