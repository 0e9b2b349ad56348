# A read that said "no such file" was taken for damage

**Fixed.** Lost data. Found by a tester of the core.

**How it showed.** As [with EIO](passing-eio-drain-loses-data.md), but the reads gave ENOENT, which some network file systems do for an open file. All three members drained, and up to 50 of 50 objects were lost.

**Cause.** A file that can't be opened because it is absent is damage, and reads shared that rule.

**Fix.** For a file that is open, only its end is no refusal (`ofOpenFile` in `store/health.go`).

**Cost.** Such an error stops the server, which keeps its data.

**Test.** `TestAnOpenFileThatSeemsAbsentIsNoDamage` in `internal/store`.
