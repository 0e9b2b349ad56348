# A successor released its leaver without having caught up

**Fixed.** Lost data, if the other members are lost just after a handover. Found by a developer, by reading.

**How it showed.** In unit tests. A [successor that is behind](successor-behind-at-loss.md) gave up at once if its disk was full. And it counted a source as pulled that couldn't read a value. Either way the leaver dropped its copy.

**Cause.** A successor refuses tombstone GC while it is behind, so both cases were let go to bound that.

**Fix.** Time bounds it instead. For the 30 s that a leaver waits, a full successor pulls into its margin, as a fill does, and any successor asks on for a value until it has asked the leaver.

**Cost.** Tombstone GC and flushes of that shard may wait for those 30 s. A leaver still waits no longer, whatever keeps its successor behind. The writes are then on a majority without the successor, as any write may be.

**Tests.** `TestAFullSuccessorIsBehindForAsLongAsItsLeaverWaits` and `TestASuccessorAsksOnForAValueThatItsSourceCannotRead`.
