# A flipped bit in a set-aside disk's value hid that write from a recovery

**Fixed.** Lost data, after the loss of a majority and damage to the last copy. Found by a tester, by reading.

**How it showed.** In a test of the store. One bit of a value flipped in the tail of a set-aside disk's log. The disk then offered the version before it, and named nothing, though its parity could rebuild the value.

**Cause.** `readCommits` left out every put whose value failed its checksum, since a torn write must not hide the version before it. But only the last frame of a start can be torn, and that rule was older than the parity.

**Fix.** Such a put is kept if another frame follows it in its segment, or if its parity rebuilds it. A recovery then gets the value, or else the tag alone, as for any value that can't be read.

**What is left.** A value that is beyond its parity, in the last frame of a segment or in an earlier segment than its commit, still passes for torn. The conditions say so.

**Test.** `TestRemainsGiveNoOlderVersionForADamagedValue`.
