# A server's successor never found two peers that were paused while it was replaced

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** Two of three servers were paused, and the third was replaced. The two woke at their old addresses, and the successor went on reporting their shards as lost.

**Cause.** When several peers fall silent, a server assumes that it was the one away. It kept their addresses from newcomers, since they might have retired.

**Fix.** It passes them on as dormant. Others try a dormant address only [while a shard can't do without its server](loop-rejecting-partition.md), so a real sleeper sets nobody dialling.

**Cost.** The list of losses has one more field. An older build ignores it, and so tries those addresses as it does any loss.

**Test.** `TestASuccessorFindsSeveralSleepers`.
