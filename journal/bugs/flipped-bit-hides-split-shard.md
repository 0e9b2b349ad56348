# One flipped bit in a split disk hid a whole shard from a recovery

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** A bit flipped among the names in a shard's file, and the server restarted. `recover` lacked all of that shard, and nothing warned.

**Cause.** [The split](set-aside-deleted-early.md) kept one copy of the names, and a file that made no sense passed for one that had been deleted.

**Fix.** The names and the summary are kept twice. If neither copy can be read, `status` and `recover` name the disk, as for a bad sector.

**Cost.** The split needs room for a second copy of the names.

**Test.** `TestASplitDiskHasItsNamesTwice`.
