# Making a space stopped the backups of all the data

**Fixed.** Failed calls. Found by an outside tester.

**How it showed.** After `space create`, a backup with the manual's token exited 5 and copied nothing.

**Cause.** A token names its spaces, and a backup gave up if there was any other.

**Fix.** It copies the spaces that its token names, marks the manifest as `partial`, and still exits 5, with no `--metrics-file`. `verify` and `restore` show the mark. A token for all future spaces would be a new right, and was not added.

**Cost.** The new space has no backup until the token names it.

**Test.** `TestANewSpaceLeavesTheOthersBackedUp`.
