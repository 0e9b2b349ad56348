# Shards that no server could keep stopped the handoff of the others

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** With real servers, 128 shards and five copies on six servers. Four were lost. One of the two that were left drained, and was killed 15 s later.
It had handed on only 7 of the shards that the other lacked, and `recover` found 1,795 of 2,000 objects, and 1,964 and 1,781 in two more runs. With 16 shards it found all, and so it does with the fix.

**Cause.** A member can't keep an orphan of its own shard, so most shards had no keeper. Each of those still counted as one of the 32 handoffs under way, for good, and the shards after them never had a turn.
Four were enough to stop every [repeat of a changed copy](updates-restart-handoff.md).

**Fix.** A shard counts only if it has a server to go to (`rescue/handoff.go`).

**What is left.** A handoff that has a keeper, and that every keeper refuses, still takes a turn. We have seen no loss from that.

**Cost.** None.

**Test.** `TestShardsWithoutAKeeperHoldUpNoOtherHandoff`.
