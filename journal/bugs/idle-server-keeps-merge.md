# An idle server kept the state of a merge that had ended

**Fixed.** A small leak of memory. Found by the simulator, in seed 2330023268 of an earlier build.

**Cause.** A shard's rescue state was replaced only at its next use, which may never come.

**Fix.** Each tick drops the state of an era that has ended.

**Test.** `TestAMergeIsFreedWhenItsEraEnds`. The seed takes another course now.
