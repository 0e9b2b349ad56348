# The rerun of an interrupted restore left a place half restored

**Fixed.** Lost data. Found by the tester of the operator's tools.

**How it showed.** One of the objects fell due between the two runs. The second exited 0, and added nothing to the place.

**Cause.** `keep` knew a half-written place only by comparing it with the backup, and the expiry made it look changed.

**Fix.** Such a place now [has a mark](restore-shows-torn-transactions.md), and is finished without a comparison.

**Test.** `TestAHalfRestoredPlaceIsClosedUntilItIsFinished`, in which nothing falls due.
