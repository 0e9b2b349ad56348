# With transactions, an unreadable object never expired, and stopped its space's listings

**Fixed.** Failed calls. Found by the tester of the core.

**How it showed.** A value with a time to live was damaged on all three disks. From its time on, its get and every listing of its space failed.

**Cause.** A place's sequencer refused every step that met an unreadable value, even the delete of one that was overdue. A listing waits for that delete.

**Fix.** An overdue value is deleted before any step looks at it, and that needs only its expiry. So `mayJudge` (`update/steps.go`) lets it pass.

**Test.** `TestAnUnreadableObjectOfAPlaceExpires`, in the simulator.
