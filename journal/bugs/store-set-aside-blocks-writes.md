# On half-full disks, one set-aside disk stopped every put in the cluster for good

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** Three disks were half full, and one server set its disk aside. It took every seat again, and filled its disk before it had the data. Every put was then refused.

**Cause.** The set-aside disk was deleted only when the copies were complete, and they could not be until it was. And [the backfill used up the margin](stand-in-fills-its-disk.md).

**Fix.** A server whose disk is nearly full doesn't wait for the third copies. It has another member read each object of the set-aside disk, which leaves that version or a newer one on a majority.
If all reads succeed, and every shard has a majority, the disk goes at once (`server/aside/vouch.go`). One object that can't be read still keeps it.

**Cost.** Until the copies are complete, `recover` has one source fewer. Growth may be refused while the objects are read, at the pace of background work.

**Test.** `TestASetAsideDiskStopsNoWrites` in `test/security`, with `-full`.
