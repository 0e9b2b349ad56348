# A nearly full server deleted its set-aside disk before it had new copies

**Fixed.** Lost data, if the other members are lost before the backfill ends. Found by a developer, by reading.

**How it showed.** [To make room](store-set-aside-blocks-writes.md), the whole disk went as soon as a majority had its objects. Until the backfill ended, the folder had only part of the data.

**Fix.** The log goes file by file, oldest first, and only while room is short (`server/shrinkaside.go`). The server first reads a file's objects into its own copies, and waits until those are synced.
To wait for the backfill would not do: that goes by shard, and every file has objects of every shard.

**What is left.** A file goes without that if the server has no seat in an object's shard, or the disk is down to its reserve. Nothing could take the copy then, and writes would stay refused.

**Cost.** The objects are read once more.

**Test.** `TestASetAsideDiskStopsNoWrites` also requires that the folder's logs never hold fewer bytes than the objects have.
