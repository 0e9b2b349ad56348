# `restore --existing keep` duplicated an object whose place its listing had missed

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** Transactions moved the only object of each of 12 places during a restore. Afterwards there were 15 objects.

**Cause.** Only the places that the listing of names had shown were [judged](restore-keep-duplicates-moved-objects.md). An object that moves behind the cursor isn't listed.

**Fix.** `keep` also lists places, as a backup does, and takes a snapshot of each that seems empty.

**Cost.** A second listing.

**Test.** `TestARestoreKeepsPlacesWhoseOnlyObjectsMove`.
