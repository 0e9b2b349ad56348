# One bad sector stopped the split of a set-aside disk, which then gave up sound shards

**Fixed.** Lost data, if the other members are lost meanwhile. Found by a tester of the fixes.

**How it showed.** One old value gave I/O errors. No segment was ever deleted, growth was refused, and after 30 s a shard was given up each second. A recovery after the eighth lacked a third of the objects. Some shards went after the other servers had been destroyed.

**Cause.** [The split](set-aside-deleted-early.md) always tried the same segment again. And a shard was given up on the word of gossip, which lags.

**Fix.** Such a segment goes last, and stays until the error passes or the value's shard has been replaced. A shard's objects are read again from a majority just before it is given up.

**Test.** `TestABadSectorHoldsUpOnlyItsOwnSegmentInASplit`. The second reading has no test of its own.
