# A restore shows log entries that expired seconds before

**Open.** Wrong answer. Found by a tester of backups. It still showed at `6052254e`.

**How it shows.** A log of about 40,000 entries kept each for 20 s. The restore ended 5 s after the last had expired, and a read then gave up to 2,076 of them, in 3 of 3 runs.

**Cause.** By reading: `stepFor`, in `backup/logs.go`, gives an entry that has expired since the plan one more second of life.

**Proposed fix.** Drop what has expired before each commit, as `planLog` does once. Never move an expiry to make a step valid.

**Test.** `TestAnEntryThatExpiresDuringARestoreGetsNoMoreTime` is expected to fail.
