# After a recovery, a shard that survives a region never got a far copy

**Fixed.** Stays down. Found by an outside tester.

**How it showed.** A `recover` left a shard in one region. Its new far copy consented, froze for 10 s, and a server at home was chosen first. No put then succeeded, though a third region joined: 3 runs of 3. `status` promised an end in seconds.

**Cause.** Two. The loser's copy was removed, and kept until the shard was in two regions, so it could not join. Only a mark on a far copy could offer it the seat, and there was none.
And nobody else knew that, so each plan chose the same server again.

**Fix.** A removed copy outside the members' one region becomes an orphan when it is wanted for a seat, and is sifted like any other (`reconfig/sift.go`).
And a server that has been unable to take a shard for 10 s, for whatever reason, gossips that shard (`node/refusals.go`). Plans send it elsewhere, and `status` names the server. Each fix has a test that fails without it.

| how to say it | verdict |
| --- | --- |
| As *stranded*, for a while | Not built. It bars the server from all shards, and when the while ends the plan turns back, which ends the other newcomer's copy. |
| Rank the server last | Not built. Ranks count only within a region, and here the other candidate was in a third. |
| A Bloom filter of shards | Not built. A false match would bar a shard for ever from its only candidate. |
| **A list of up to 32 shards** | Built. A shard stays listed for as long as the server can't take it. |

**Cost.** Up to 65 bytes of gossip, which earlier releases ignore. While they run beside this one, their plans differ for such a shard, so it may wait as it did.
A server that is slow to drop or sift a copy is passed over too, which costs one copy of the shard. Beyond 32, refused shards wait until some of those are no longer refused.

**Tests.** `TestAFarCopyThatWasPassedOverJoinsLater`, `TestThePlanPassesOverAServerThatKeepsRefusing`, `TestAServerThatHasRefusedIsChosenOnceItIsAble` and `TestPlansComeToRestAroundRefusals`.
