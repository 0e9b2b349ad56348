# `recover` undid an acknowledged put or delete that had followed an update

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** In a space that survives a region, an object was made by a conditional put, and then overwritten or deleted. A new far copy had only the first version when the home was destroyed.
The old far copy still ran, and had the second. After `recover` the first was back.

**Cause.** The gate [refuses a flushed put](forget-undoes-add.md) if an update has been made without it. It took the shard's cutoff as proof of a flush, though any retry raises that. And it took the time of the object's proposal for that of the update, though retiring a proposal dates it anew.

**Fix.** A flush leaves a record under the object's name on every member ([flushed.go](../../internal/core/reconfig/flushed.go)). A put is refused only beside such a record, or by a whole copy whose collection shows that it never finished.

**Cost.** A flush that needs every member stores a tombstone on each, which takes one more sync. A full disk stores none, and nor did earlier releases, so after such a flush a recovery may let the put in.

**Test.** `TestARetiredProposalOvertakesNoPut`. `TestAFlushedPutUndoesNoLaterAdd` now gives its survivor the record too.
