# A follower that had reached no entry ended with `ErrLogGone`

**Fixed.** Wrong answer. Found by a tester of logs.

**How it showed.** 100 followers started from 0, within 300 ms around the deletion of their logs. A quarter ended with `ErrLogGone` before any entry, where they should have waited for the new log.

**Cause.** The head had entries, and the page that was read next had none. The server then checked the head again, against the ID that it had just read. The caller had never had that ID. The simulator's oracle allowed that answer.

**Fix.** A read is judged only by its caller's own position. If that has no ID and the log has changed, the read goes on in the new one, within its time limit. The oracle's exception is gone.

**Cost.** None.

**Test.** `TestAReaderOfNoEntryOutlastsADelete`, with a planted bug.
