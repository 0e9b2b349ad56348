# A saved version could go with a set-aside disk or with its long name, and `recover` kept quiet about a disk that it couldn't read

**Fixed.** Lost data. Found by reading the code.

- **A set-aside disk** was given up once each of its objects could be read in the cluster, and "not found" is a successful read. That proves enough of a write, but a saved version is no write, and may be on that disk alone. It is now written if the cluster has nothing as new.
- **A long name** in doubt, saved a second time, came to 1,001 bytes. It was then replaced by its hash, which lost the tag that marks it as saved, so a merge could take it for deleted. Names are cut before the tag is added, so the second limit has gone.
- **A bad sector** may hide whole commits on a set-aside disk. The disk was kept, but only the log said so, and `recover` reported success. It and `status` now name the folder, as they do one that can't be opened.

**Tests.** `TestAVersionThatOnlyASetAsideDiskHasSavedOutlastsTheDisk` and `TestStatusAndRecoverNameASetAsideDiskThatCannotBeRead` with real servers; `TestTheLongestSavedNameKeepsItsTag`, `TestAServerNamesASetAsideDiskThatMayHideACommit`.
