# A server that stood in for its own lost copy left its shard unsettled

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** A member lost a shard's tags, its stand-in died, and it was invited to stand in for that one. The shard never settled, and collected no tombstones.

**Cause.** A stand-in's mark names the seat's owner, which here was the stand-in itself, and `IsStandIn` read such a mark as none. So it was never cleared, yet it blocked the collection and rebalancing.

**Fix.** `IsStandIn` looks for the mark itself. It costs nothing.

**Test.** `TestAServerThatStandsInForItselfSettles`.
