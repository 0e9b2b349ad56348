# A set-aside disk was deleted with the only readable copy of a value

**Fixed.** Lost data. Found by the outside review.

**How it showed.** By reading, and then in a test. A write was on two disks. One was set aside, and the value was damaged on the other. The shard got all its copies, of the tag alone, and the set-aside disk counted as spare.

**Cause.** Only copies were counted.

**Fix.** [The cluster must vouch for the disk](../last-copies.md), by reading each of its objects. A value that it can't read is handed back to the members, which take it only if they have its tag.

**Cost.** One paced read of the disk's objects before it goes, or before a drain ends. A set-aside disk that the system refuses to read, or that has another format, is kept.

**Test.** `TestASetAsideDiskHandsBackTheOnlyReadableValue`, in `test/faults`, with `-full`.
