# The restore of a prefix undoes half of a transaction

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** After `backup --prefix waiting/`, a transaction moved `waiting/{order}` to `done/{order}`. `restore --existing keep` succeeded, and the order was then both waiting and done.

**Cause.** `occupiedPlaces` and `judgePlaces` look only under the backup's prefix, so the place seems empty.

**Fix.** A place is judged by all its objects. If it has some beyond the prefix, the default refuses, and `keep` leaves it alone and says so.

**What is left.** `overwrite` still replaces only the prefix's part, at the operator's word. Otherwise backups of two prefixes could never be put together again.

**Test.** `TestARestoreOfAPrefixBringsNoMovedObjectBack`.
