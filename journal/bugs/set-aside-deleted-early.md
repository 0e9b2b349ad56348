# A nearly full server deleted its set-aside disk before it had new copies

**Fixed.** Lost data, if the other members are lost before the backfill ends. Found by a developer, by reading.

**How it showed.** [To make room](store-set-aside-blocks-writes.md), the whole disk went as soon as a majority had its objects. Until the backfill ended, the folder had only part of the data.

**Cause.** New copies are made by shard, and every file of the log has values of every shard. So no file could go until all of the copies were made, and they didn't fit.

**Fix.** At the moment at which the disk used to go, it is split into a file for each shard (`store/split.go`). That needs room for its names, twice, and one segment, and a crash at any step loses nothing.
A shard's file goes when the server has a complete copy of its own (`server/aside/shrink.go`). The server begins only as many copies as fit, since one that fills its disk drops those that it hasn't finished.

**Tried, and undone.** The log was deleted file by file, and the server first read each file's objects into its own copies. In four runs of five the folder still fell to between 24 and 134 MiB of 212.
We then thought that a newcomer need only keep its warm-ups on a full disk. By reading, that is not enough: it warms a few shards at a time, so most of a file's objects have no copy to go into.
To punch holes would free nothing for values under a page, and to rewrite the log after each shard would take as many passes as there are shards.

By hand, with writes going on, nothing was given up or refused with set-aside disks of 249 to 302 MiB, where growth stops at 310. Two of those runs killed the server four times in its split.

**Cost.** The set-aside disk is read and written once more, and loses its parity. Copies are made a few at a time while room is short, and growth may be refused for longer.

**What was left** has [since been removed](no-room-beside-set-aside.md). If not even one shard fits beside the files, the disk would stay full for good. So after 30 s of that, files are deleted one by one until one fits, each after a majority has been read again. A disk with no room for the split goes whole.
To keep them would leave those shards with two copies of every later write, for as long as no operator came.

**Tests.** `TestASetAsideDiskOutlastsItsBackfill` loses the other two servers midway, and recovers every object; without the fix 1,978 of 3,400 were missing. `TestASetAsideDiskStopsNoWrites` watches the folder's size. `TestASplitSurvivesAPowerCutAtEveryStep` has the crashes.
