# A step accepted `TTLUntil`, and ignored its clock

**Fixed.** Broken promise. Found by an outside tester.

**How it showed.** An object that should have gone after 2 s had an hour to live.

**Cause.** A step has no field for that clock, and the option was dropped.

**Fix.** The commit is refused as invalid. The option is for restores, which make no commits.

**Cost.** None.

**Test.** `TestAStepRefusesTTLUntil`.
