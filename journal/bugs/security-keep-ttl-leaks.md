# A write-only token learnt a counter's value from a version

**Fixed.** Security. Found by the outside review.

**How it showed.** A token that could not read a counter put a value with `ttl=keep`, and the version in the answer had the number of adds in it.

**Cause.** Such a put is an update, whose version is the one before with its count raised by one. It needs no right to read.

**Fix.** A token that may not read the object gets an empty version for it. `SET ... KEEPTTL` goes on working for write-only tokens. The cost: such a caller can't fence with that version.

**Test.** `TestAWriteOnlyTokenLearnsNothingOfTheOldValue`.
