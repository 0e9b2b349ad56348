# `restore --existing overwrite` counted writes that never happened

**Fixed.** Lost data. Found by a tester of the operator's tools.

**How it showed.** Objects had been given a time to live by mistake, and were restored while the cluster was down for 22 s. The restore exited 0, and 256 of 3,000 still had the time to live.

**Cause.** After a write of unknown outcome, the restore took equal bytes for proof that it had landed. An object that is to be overwritten often has them already.

**Fix.** An overwrite of unknown outcome is always named, and the restore exits 4. The cost is that a few more restores must be run again.

**Test.** `TestAnUnknownOverwriteIsNamedThoughTheBytesAreThere`, in `internal/ops/backup`.
