# A restore failed as "full" in a cluster with twice the room that it needed

**Fixed.** Failed calls. Found by a tester of the operator's tools.

**How it showed.** With `--names-mb 16`, a backup that took half of that room was restored into an empty cluster. After 31% the servers were full, and the restore gave up.

**Cause.** [Each conditional put](ops-restore-keep-overwrites.md) leaves records, which count as names until they are collected some 30 s later. The restore took the first refusal as final.

**Fix.** It repeats a put that is refused as full, for `--wait`, as it does one that is unavailable.

**Cost.** A restore that really doesn't fit takes `--wait` to say so. While it waits for room, applications' new names are refused too; a lower `--parallel` avoids that.

**Test.** `TestARestoreWaitsForRoom`, in `internal/ops/backup`.
