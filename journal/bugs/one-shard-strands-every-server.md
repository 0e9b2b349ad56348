# One shard that is out of reach blocks the drains of healthy servers

**Fixed.** Crash or hang. Found by a tester of the fixes.

**How it showed.** Of nine servers, two members of a shard lose TCP to all but its third member, while gossip keeps them live. That third is drained, which rightly can't end.
The drain of an unrelated server then hangs too, until the cut ends: 4 runs of 4 on real servers. No answer is wrong. It also hung before `33069f06`, for a reason that wasn't traced.

**Cause.** One shard out of reach makes a whole server [stranded](core-half-cut-newcomer-blocks-drain.md) (`core/node/reach.go`), and placement then gives it no shard at all.
The plan offers that shard to each server in turn, so in the end no move has a destination.

**Fix.** A stranded server dials every other, and gossips those that don't answer, as a Bloom filter of 64 bits (`core/placement/unreached.go`). The plan gives it the drains and repairs of any shard of which it reaches a majority,
after the other servers of its region. It still gets no move for balance. A mistake of the filter only bars a move, and each server hashes differently.

**Cost.** Eight bytes of gossip, which older builds ignore, and a link to every server while it is stranded.

**Tests.** `TestOneShardOutOfReachStopsNoOtherDrain`, which was [corrected](../test-changes.md), and `TestOneShardOutOfReachStopsNoOtherRepair`. On real servers behind real cuts, the drain that had hung took 2 s.

**Two leads nearby.**

- *A stranded server counts as live for its region, so a repair may wait 15 minutes.* It did wait, since the server took nothing. Now that is so only if it can't reach the shard, and then its region is as good as dark.
  The count isn't the cause: a region with a live server only ever shortens the wait (`replace` in `core/placement/plan.go`).
- *A draining server showed no shards in `status`, and didn't exit.* Those runs were not kept, but a simulation shows the same, and rightly. `status` counts seats. A server also keeps a copy with which it has offered to join, or which it has just handed over,
  until a majority has told it the outcome. Its drain ends when it reaches one (`TestADrainWithNoSeatEndsOnceItsOfferToJoinIsSettled`).
