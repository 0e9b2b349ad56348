# A value under `lost+found/` kept its place from being restored

**Fixed.** Lost data. Found by the tester of the operator's tools.

**How it showed.** After a shard was lost and recovered, a former member saved its old values. `restore --existing keep` then left the empty place alone, as one that had changed, and exited 0.

**Cause.** A saved name keeps its object's tag, so it passed for a new object of that place.

**Fix.** Names under `lost+found/` that the backup lacks are not counted.

**Test.** `TestASavedValueDoesNotKeepItsPlaceFromBeingRestored`.
