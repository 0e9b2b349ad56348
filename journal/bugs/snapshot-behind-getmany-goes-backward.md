# A `Snapshot` behind a `GetMany` was older than a finished `Get`

**Fixed.** Wrong answer. Found by an outside tester, and by a developer who read the code.

**How it showed.** A get returned y = 2, and 1.4 s later a snapshot of x and y had y = 1.

**Cause.** The snapshot passed its turns on, and then held its answer for a `GetMany` of x. Nothing kept calls on y behind it.

**Fix.** A snapshot or a commit waits for the `GetMany` before it asks, and notes its answer before it passes its turns on.

**Cost.** It takes effect that much later, and calls on its other names wait too. If its time is up meanwhile, a commit is now unavailable rather than unknown.

**Test.** `TestASnapshotIsTakenAfterAnEarlierGetMany`.
