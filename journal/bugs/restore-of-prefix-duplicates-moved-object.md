# The restore of a prefix undoes half of a transaction

**Open.** Wrong answer. Found by a tester of the fixes.

**How it showed.** After `backup --prefix waiting/`, a transaction moved `waiting/{order}` to `done/{order}`. `restore --existing keep` succeeded, and the order was then both waiting and done.

**Cause.** `occupiedPlaces` and `judgePlaces` look only under the backup's prefix, so the place seems empty.

**Known fix.** Judge a place by all its objects, whatever the prefix. This has not been tried.

**Test.** `TestARestoreOfAPrefixBringsNoMovedObjectBack`, which is expected to fail.
