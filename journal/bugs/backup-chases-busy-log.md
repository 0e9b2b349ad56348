# A backup never ends while one log is appended to at 3 MB a second

**Open.** Crash or hang. Found by a tester of backups.

**How it shows.** From 120 ms away, a backup of a log of 3 MB was still running after 45 s, and ended 2 s after the writer stopped, in 2 of 2 runs. In a later run it exited 3 after 33 s, as "the place changed faster than it could be read".

**Cause.** By reading: `PlaceReader` reads pages until one is the last, and new entries sort after its cursor.

**Proposed fix.** End a log's pages at the `Last` of its first, and bound every snapshot's time.

**Test.** `TestABackupOfABusyLogEndsFarFromItsHome` is expected to fail.
