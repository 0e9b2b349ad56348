# One passing error made a full server delete all of its split disk

**Fixed.** Lost data, if the other members are lost before the backfill ends. Found by a tester of the fixes.

**How it showed.** A server with a [split disk](set-aside-deleted-early.md) had been full for 30 s, and could open no file for some seconds. All 19 shards' files went at once, and a recovery lacked half of the objects. Without the error, three went.

**Cause.** The error closed the disk, and a closed disk has no list of names. That passed for a disk with no shard left, as did a failure to open it.
The same mistake was in the split itself. If both copies of a shard's names gave an I/O error, it deleted the log without moving that shard's values. Only a unit test has shown that.

**Fix.** Something is given up only if the disk can be opened and read, and nothing but a lack of room is in the way. A disk that goes whole has every shard read again from a majority, and not just the first.
A split takes no step while the disk may hide names or commits.

**Cost.** While such an error lasts, a full server stays full, and opens the disk again in each round. An operator must make room, or move the disk away.

**Tests.** `TestAnErrorDoesNotPassForAnEmptySetAsideDisk`, `TestOnlyALackOfRoomGivesUpASetAsideShard` and `TestASplitWaitsForNamesThatCannotBeRead`.
