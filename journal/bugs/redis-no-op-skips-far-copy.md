# A cut-off home answered Redis writes that had nothing left to change

**Fixed.** Lost data. Found by an outside tester.

**How it showed.** In a space that survives a region, a `PERSIST` at a cut-off home ended as unknown. Its repeat said that the key had no expiry. After the home was lost, the key had one again. `GETDEL`, `GETEX`, `DELEX` and `SET IFNE` did likewise.

**Cause.** These commands read first, and answered from the read if there was nothing to write. Only updates waited for the far copy.

**Fix.** In such a space, a command that wants no write runs an update whose condition fails, and decides again by what that found. A full server's `DEL` no longer answers from a read there either.

**Cost.** Such a command takes a round trip to the far copy.

**Test.** `TestAWriteWithNothingToChangeWaitsForTheFarCopy`.
