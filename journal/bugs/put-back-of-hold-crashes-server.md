# The release of a held place crashed a server, in a space with a home

**Fixed.** Crash. Found by a tester of the fixes.

**How it showed.** After a home was lost, `recover` [held a place back](../whole-places.md). The `put-back` command that it printed killed its coordinator.

**Cause.** The wait for the far copy took every update in a space with transactions for a place's. A hold is an internal object, and in no place.

**Fix.** Both callers of `ChosenProposal` ask whether the name is in a place.

**Test.** `TestAPlaceWithAHomeIsReleased`.
