# A set-aside disk that leaves no room for one shard is given up before its new copy is made

**Open.** Lost data, if the other members are lost before the backfill ends. Found by a developer, as what [a fix](set-aside-deleted-early.md) left.

**How it shows.** Three disks of 400 MiB hold one shard of 212 MiB. One is damaged and set aside, and the new copy doesn't fit beside it. After 30 s of a full disk, its server deletes the old copy, which a majority has.
The other two servers are killed at that moment. `recover` then lacked 1,868 to 1,916 of 3,400 objects, in five runs of five. With 32 shards it lacks none (`TestASetAsideDiskOutlastsItsBackfill`).

**Cause.** `giveUpShard` (`server/shrinkaside.go`) does this on purpose. To keep the old copy would leave the shard with two copies of every later write, until an operator came.

**Tried.** The fix's entry has an attempt to delete the log file by file, and why it was undone.

**Test.** `TestASetAsideShardThatDoesNotFitOutlastsItsBackfill` is expected to fail. It needs `-full`, so CI leaves it out.
