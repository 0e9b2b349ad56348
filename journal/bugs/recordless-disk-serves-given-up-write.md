# A second recovery serves a given-up write from a disk that has lost its record

**Open.** Wrong answer. Found by a developer, by reading.

**How it shows.** In a scripted merge. A server that `recover` has given up takes a put behind a cut, and its disk then loses the shard's record. The next recovery serves that put in place of the shard's own add, whose value goes to `lost+found/`.

**Cause.** Only the record says which recoveries a copy has been through. Without it, a tag that is later than the recovery is taken to be from the recovered shard (`madeSince`). A put's tag has a time, and no era.

**Options.** None was built.

- To count every such copy as given up was the first rule. It [put a damaged member's acknowledged writes aside](recover-puts-damaged-survivor-aside.md), which takes fewer faults than this.
- A second record of the era, as an object, would make it rarer. Damage can take both.
- The era in each stored version would settle it. That is a new field on the disk, and older disks would still lack it.

**Test.** `TestAGivenUpDiskWithNoRecordUndoesNoLaterWrite`.
