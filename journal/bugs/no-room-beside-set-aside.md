# A set-aside disk that leaves no room for one shard is given up before its new copy is made

**Fixed.** Lost data, if the other members are lost before the backfill ends. Found by a developer, as what [a fix](set-aside-deleted-early.md) left.

**How it showed.** Three disks of 400 MiB hold one shard of 212 MiB. One is damaged and set aside, and the new copy doesn't fit beside it. After 30 s of a full disk, its server deletes the old copy, which a majority has.
The other two servers are killed at that moment. `recover` then lacked 1,868 to 1,916 of 3,400 objects, in five runs of five. With 32 shards it lacks none (`TestASetAsideDiskOutlastsItsBackfill`).

**Cause.** `giveUpShard` did this on purpose. To keep the old copy would leave the shard with two copies of every later write, until an operator came. That put a repair before data that can't be replaced.

**Fix.** The exception is deleted. A shard's file goes only when this server has a complete copy, or the shard has all its copies on other servers. Otherwise the server waits for room.
Gossip carries one more flag of fullness, so any server's `status` says so, and `TheseusSetAsideDiskAwaitsRoom` fires after ten minutes. Servers that don't know the flag show it as nearly full.

**Deleting it was not enough.** The server then warmed up until it was full, at about 100 MiB, dropped that, and began again, every five or six seconds. The flag came and went with each round, so the alert would never have fired.
After half a minute it took a seat as a stand-in, filled up, and the shard refused new objects from then on. So such a server now says that it is full from the start, and takes no seat.

**That first went by the disk's smallest shard,** so that those which fit would get their copies. We knew that a mix of sizes was left, and took it for rare. A tester showed that it is the usual case, since the default space nearly always has a tiny shard.
With one large shard and four small ones the server took all five seats and filled up, and both spaces refused new names from 8 s on, in three runs of three. It now goes by the largest shard that the disk still has.

**Cost.** With no spare server, those shards have two copies until somebody adds room. The sizes are those of the set-aside disk, so a server may wait though the shard has shrunk since.
The small shards wait with the large one. To refuse seats shard by shard would mend that, but the plan knows only how full a server is, and no shard's size.

| option | verdict |
| --- | --- |
| Delete the log file by file | [Tried, and undone](set-aside-deleted-early.md) |
| Keep the exception behind a switch | An option is no fix for a loss, and an operator can move the folder away |

**Tests.** `TestASetAsideShardThatDoesNotFitOutlastsItsBackfill` loses the other two servers. `TestASetAsideDiskWaitsForRoomForAShardThatDoesNotFit` writes through the wait, and then enlarges the disk.
