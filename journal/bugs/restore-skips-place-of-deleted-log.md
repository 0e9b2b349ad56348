# `restore --existing overwrite` exited 0 without restoring a place whose log had just been deleted

**Fixed.** Found by a tester of backups, who followed the command's own advice.

**How it showed.** The restore refused, because a place had a log that the backup lacked. The operator deleted the log, and ran it again while the entries were being swept. It warned, exited 0, and left the bad value.

**Cause.** The first check asks whether each log exists. The writer of a place read only names, and a deleted log's head stays until its entries are gone.

**Fix.** The writer reads any log that the backup lacks, and goes by its head. To have servers send heads' values among the names would be cheaper, but changes the protocol, and would let a damaged head stop the restore that could repair it.
Also, only `keep` may now leave a place and exit 0.

**Cost.** The place stays closed while such a log's remaining entries are read.

**Tests.** `TestOverwriteRestoresAPlaceWhoseNewLogHasJustBeenDeleted` and `TestOnlyKeepSucceedsWithoutAPlace`.
