# A cut-off home answered Redis writes that had nothing left to change

**Fixed.** Lost data. Found by an outside tester.

**How it showed.** In a space that survives a region, a `PERSIST` at a cut-off home ended as unknown. Its repeat said that the key had no expiry. After the home was lost, the key had one again. `GETDEL`, `GETEX`, `DELEX` and `SET IFNE` did likewise.

**Cause.** These commands read first, and answered from the read if there was nothing to write. Only updates waited for the far copy.

**Fix.** [No read shows what only the home holds](read-shows-write-that-home-loses.md), so these commands may answer from one. Before that rule, the frontend ran an update whose condition fails in such spaces. That is now deleted.

**Cost.** That of the rule.

**Test.** `TestAWriteWithNothingToChangeWaitsForTheFarCopy`, on real processes.
