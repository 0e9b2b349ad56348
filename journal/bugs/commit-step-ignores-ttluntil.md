# A step accepted `TTLUntil`, and ignored its clock

**Fixed.** Broken promise. Found by an outside tester.

**How it showed.** An object that should have gone after 2 s had an hour to live.

**Cause.** A step had no field for that clock, and the option was dropped.

**Fix.** We first refused such a commit. Restores now make commits, so a step carries the clock.

**Cost.** None.

**Test.** `TestAStepSendsTheClockOfTTLUntil`.
