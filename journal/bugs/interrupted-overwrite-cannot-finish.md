# An interrupted overwrite could not be finished

**Fixed.** Hang. Found by a tester of the fixes.

**How it showed.** Another place had gained an object, so `overwrite` was refused. `keep` refused the closed place, and each advised the other.

**Cause.** `keep` finished only what `keep` had begun.

**Fix.** Any restore of the same backup finishes a closed place, in the way that it was begun.

**Test.** `TestAHalfRestoredPlaceIsClosedUntilItIsFinished`.
