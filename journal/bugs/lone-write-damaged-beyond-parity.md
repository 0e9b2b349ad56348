# A lone write that is damaged with its parity leaves its object unreadable

**Open.** Lost data, until an operator puts it back. Found by a tester of the fixes.

**How it shows.** A write reaches one disk and is never acknowledged, the power fails, and that disk loses both the value and its parity. Reads of the object then fail. The acknowledged value is under `lost+found/`, and `status` prints the `put-back`.

**Cause.** No copy of the write is left, and nobody can tell whether it was acknowledged. [The proof, and the two prototypes that were given up](lone-damaged-write-after-power-cut.md).

**Test.** `TestALoneWriteThatIsDamagedWithItsParityStopsNoRead` is expected to fail.
