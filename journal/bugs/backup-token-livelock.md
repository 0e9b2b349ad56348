# With the documented token, a backup of large values never finished

**Fixed.** Failed calls. Found by a tester of the operator's tools.

**How it showed.** With 150 values of 1 MiB and a token's default rate of bytes, `backup` tried for two minutes and gave up.

**Cause.** When one read of a batch was refused, the whole batch was read again, which used the rate up.

**Fix.** What was read is kept, and the wait starts afresh while a batch gains objects. It costs nothing.

**Test.** `TestABackupKeepsWhatABatchDidRead`, in `internal/ops/backup`.
