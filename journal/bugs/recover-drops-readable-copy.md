# `recover` threw away the only readable copy of a value

**Fixed.** Lost data. Found by a tester of the operator's tools.

**How it showed.** The surviving member had a flipped bit that it had not found yet, and a former member had a sound copy. `recover` exited 0, the former member dropped its copy, and the object could not be read.

**Cause.** A merge passed over each version whose tag the heir had, unless the heir already knew that its value was damaged.

**Fix.** The target of a merge first reads its own values of those versions. That goes for an orphan that takes in a drain's copy too.

**Cost.** A merge reads from the target's disk what both copies have.

**Test.** `TestARecoveryKeepsTheOnlyValueThatCanBeRead` in the simulator, with the old merge as a planted bug.
