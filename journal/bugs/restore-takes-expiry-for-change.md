# A restore took a place whose objects were expiring for one that had changed

**Fixed.** Failed calls. Found by the tester of the operator's tools.

**How it showed.** A room had 2,000 lines of chat that fell due 20 ms apart, and one lasting object, which was deleted after the backup. `--existing keep` left that object out and exited 0. `overwrite` was refused, and so was each rerun of an interrupted one, which left four places closed.

**Cause.** A restore lists the cluster's names first, and judges each place later. It left out the backup's objects that had expired by then, but not the listed ones. So an object that fell due in between passed for an application's new one.

**Fix.** Such a name is read again (`dropExpired`). It counts as a change only if it has been given a longer life.

**Cost.** One read for each object that falls due between the listing and the judging.

**Test.** `TestARestoreTakesNoExpiryForAChange`. A first form, with 100 objects that fell due 0.1 s apart, passed without the fix: on one machine the gap is too short. The test now holds the restore up in that gap.
