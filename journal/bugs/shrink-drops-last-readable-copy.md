# Going from five copies to three could drop the last readable copies of a value

**Fixed.** Lost data. Found by a soak of the simulator.

**How it showed.** In seed 1400113532 at `6181d9e3`, three disks had the same value damaged, and didn't know it. The shard then went down to those three members. The two that could read the value dropped their copies.

**Cause.** A leaver keeps its copy while a member needs one of its values, but a member knows that only once it has tried to read the value. In a swap the newcomer reads everything. In a removal nobody did.

**Fix.** When a shard shrinks, each member that stays reads all its values as background work, and repairs those that are damaged. Until it has, it lets no leaver drop its copy (`reconfig/shrink.go`).

**Cost.** A change to fewer copies reads each remaining copy once or twice, and frees the leavers' space that much later. The handovers themselves are not delayed.

**Later.** A member that restarted meanwhile didn't begin again. [Now it does](shrink-restart-skips-reread.md).

**Test.** `TestFewerCopiesDoNotLoseTheLastReadableValue`, in the simulator.
