# An update that every member had turned away could end as unknown

**Fixed.** Failed calls. Found by a tester of the core.

**How it showed.** While the time was in doubt, a third of the adds to objects with a time to live ended as unknown, where they should have been refused. None had been applied, but a caller couldn't safely repeat them.
`TestTwoClocksThatDisagreeAtAColdStartDateNothing` failed for this reason in 2 runs of 34.

**Cause.** Each member turns such an update away, and its relay goes round them until the deadline. If an attempt was on its way at that instant, the relay couldn't say that it had had no effect.

**Fix.** Once every member has turned an update away, and none may have applied it, the relay sends no attempt whose answer might not be back by the deadline (`tooLateToAskAgain`). The tester's case then gave 120 refusals in 120 adds.

**Cost.** Such an update isn't tried at another server in its last round trip and 300 ms, or its last quarter if that is shorter. A member that stalls for longer with an attempt in hand still leaves it unknown.

**What it leaves.** This helps callers by HTTP and Redis. The Go client retries until its own deadline, so its first such add still ended as unknown, 40 times in 40. [The promises](../../docs/conditions.md) allow that.

**Test.** `TestAnUpdateThatEveryMemberTurnsAwayIsNotLeftUnknown`, in the simulator.
`TestTwoClocksThatDisagreeAtAColdStartDateNothing` has since passed 170 times running.
