# A member that died during a catch-up held up shards that it was not in

**Fixed.** Crash or hang. Found by a tester of the fixes.

**How it showed.** It was found by reading, and shown only in a unit test. A rebooted server pulls for 64 to 256 shards at a time. If a member dies meanwhile, its shards [must wait for it](../old-disks.md).
They retried their pulls at once, and so kept all the room. Shards whose members were all up stayed a vote short.

**Cause.** A pull counted against the room whether or not its source could answer.

**Fix.** A retry at a member that is down takes no room (`reconfig/catchup.go`).

**Cost.** If that member returns, it may be asked for all those listings at once.

**Test.** `TestAPullFromADeadMemberTakesNoRoom` in `core/reconfig`.
