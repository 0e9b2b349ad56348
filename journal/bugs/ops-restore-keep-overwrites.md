# `restore --existing keep` overwrote acknowledged writes

**Fixed.** Lost data. Found by the outside review.

**How it showed.** An application created objects during a restore of 5,000, and 6 of its 97 acknowledged writes got the backup's value. The default, `refuse`, could do the same.

**Cause.** The restore read the name, and then made a plain put.

**Fix.** Unless told to overwrite, each put is on condition that the object is absent, and a failed condition counts as kept.
Such a put has the lowest version that its shard allows, so this needs [the floor to be raised first](restore-lowers-versions.md).

**Cost.** Each put is an update. 20,000 objects of 4 KB took 10.3 s where plain puts took 4.3 s, with round trips of 40 to 120 ms and everything on three cores, in one run each.
`--existing overwrite` is as fast as before.

**Test.** `TestARestoreKeepsWhatIsWrittenMeanwhile`, in `test/faults`.
