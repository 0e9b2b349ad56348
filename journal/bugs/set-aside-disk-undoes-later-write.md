# A second recovery served a write from a set-aside disk that had been given up

**Fixed.** Wrong answer. Found by a developer, by reading.

**How it showed.** In a scripted merge. A server that `recover` had given up took a put behind a cut, and later set its disk aside. The next recovery served that put in place of the shard's own add.

**Cause.** Every set-aside disk counted as a copy that has lost its record. A tag that is later than the recovery is then taken to be from the recovered shard.

**Fix.** A disk whose log is whole, and whose record is from before the recovery, says so in its pages (`dateSetAside`). Its values go to `lost+found/`.

**What is left.** A disk that has lost the record, or commits, can't show which side of the cut it was on.

**Cost.** An orphan that is made of such a disk and of a copy without a record counts as given up altogether.

**Test.** `TestASetAsideDiskThatWasGivenUpUndoesNoLaterWrite`.
