# A former member's late value was read, and a create still won

**Fixed.** Wrong answer. Found by the outside review.

**How it showed.** A put's coordinator crashed, and its acceptor froze until it had been replaced. The acceptor woke during the next tombstone GC. A get then returned the put's value,
while a put-if-absent succeeded and its value stayed. That was so for 8 of 30 timings of the get.

**Cause.** An update creates an object at `Horizon.Collected`, trusting that no lower version can still appear. A GC catches up only with the members' disks, and fences off
older messages only in its last step, which reaches the members one by one. Offers and commits were checked with `missedByGC`, but a `Store` was not.

**Fix.** One rule for every message that brings a plain write's value. A copy that has no live version takes a tag under its floor only if a member says that it has synced that very tag.
Being a member is not enough, since a member may send a value and then lose it in a crash.

**Cost.** A write whose tag a GC passes while it is under way may take one more round, after a timeout. The floor stays 12 s behind the clock, so that is rare.

**Test.** `TestAFormerMembersLateValueIsNotReadUnderACreate` in the simulator, and `TestAValueUnderTheFloorIsTakenOnlyFromAMemberThatHasSyncedIt`. The old rule is a planted bug there and in `spec/create.pml`.
