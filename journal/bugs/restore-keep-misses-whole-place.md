# `restore --existing keep` duplicated an object whose place its listing had missed

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** Transactions moved the only object of each of 12 places during a restore. Afterwards there were 15 objects.

**Cause.** Only the places that the listing of names had shown were [judged](restore-keep-duplicates-moved-objects.md). An object that moves behind the cursor isn't listed.

**Fix.** We first listed places too, as a backup does. Now [every place is judged again once it is closed](restore-mixes-written-place.md), which needs no such listing.
CI then saw that closing fail a mover's commit. So `keep` first takes a snapshot, and doesn't close a place that it is going to leave alone. That costs one more page for each place.

**Test.** `TestARestoreKeepsPlacesWhoseOnlyObjectsMove`.
