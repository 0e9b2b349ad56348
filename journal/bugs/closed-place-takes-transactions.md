# A closed place granted a put-if-absent, and confirmed transactions

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** In a half-restored place, `SET NX` won a seat that the backup had given to another. An unconditional move was confirmed, and then half undone.

**Cause.** Lone creations were let through, since a restore wrote large values so. Unconditional transactions were, since they show nothing.

**Fix.** Both are refused. A large value goes in a commit that only checks the mark besides, and that may exceed a commit's usual size.

The tester's script still says that the bug shows. Another tester found that it has lost its premise: it now interrupts the restore before any write, and the place is opened again. Their script, which waits for a write, passes.

**Test.** `TestAHalfRestoredPlaceIsClosedUntilItIsFinished`.
