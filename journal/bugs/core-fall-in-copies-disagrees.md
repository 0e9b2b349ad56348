# In a fall to three copies, servers disagreed about a dead one that some had never seen

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** In 3 simulated seeds of 2,573, a shard with too many members kept a dead one.

**Cause.** Only those who saw a server know its region. They planned to replace the dead member within that region. The others held the move back for fifteen minutes, as one that might leave the shard in fewer regions,
and planned a removal instead. A newcomer makes a replacement and a member makes a removal, so each could be waiting for the other.

**Fix.** A shard with too many members holds no such move back, so every server plans the same.

**Cost.** If a whole region is down during a fall, its copies are made again elsewhere before the surplus is removed.

**Test.** `TestAFallInCopiesPlansAlikeForADeadServerThatSomeNeverSaw`.
