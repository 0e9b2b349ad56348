# A restart during a doubt turned the clock back, and blocked the objects that were updated in it

**Fixed.** Failed calls. Found by a tester of the fixes.

**How it showed.** A counter was added to for 50 s while the time was in doubt. The running servers restarted together, and adds to it then failed for 30 s.

**Cause.** [In a long doubt](clock-doubt-stops-healthy-shards.md), updates are dated by the saved time, which runs on with the timer. But only a confirmed time was saved.
After the restart, the object's `outcomes.forgotten` was in the future.

**Fix.** That time is saved each second too, while the server hears a majority of some shard. It has certainly been reached, and it keeps its line's number. `spec/timeline.pml` now lets an unset clock save at any time.

**Cost.** A small write each second in doubt, as at other times.

**Test.** `TestARestartInDoubtKeepsTheFloor` for the rule, and `TestAFloorThatHasDatedAnUpdateIsOnDisk` for the server's part.
