# A server with too small a disk took shards and gave them back, again and again

**Fixed.** An idle cluster never came to rest. Found by an outside tester.

**How it showed.** With 1.5 GB of data and no client, a region copied 4.1 and 5.4 GB in 100 s after a small server joined, and was still at it.

**Cause.** A newcomer fills many groups at once, so most of its seats are split with a neighbour. Once it was nearly full, the plan reunited each on the server with room. It then fell below 80%, and balance filled it again.
Plans come to rest because each move lowers a measure of the placement. This rule went by room, which moves themselves change.

**Fix.** A lack of room now only bars a move, unless the server is full. A seat stays split if the server that should have it has no room.

| in the planner's model, with a disk for two thirds of a share | moves before | after | shards that it keeps |
| --- | --- | --- | --- |
| 3 servers | 260 | 153 | 153 |
| 9 | 120 | 77 | 77 |
| 30 | no end | 27 | 27 |

In the tester's scene the newcomer copied 0.65 GB, which is what it holds, and was at rest after 7 s (one run).

By reading there was a second circle: one large shard takes a server past 90%, the plan withdraws the move, and the server is roomy again. So it also [remembers](small-server-sheds-in-circles.md) a copy that it gives up while it is nearly full.
The tester's patch remembered all that such a server drops. That would have left it empty for an hour, and calling itself nearly full after its operator had added servers.

**Cost.** A split group has two replica sets for one, until the small server has room or goes.

**What is left.** That memory lasts an hour. So a server that one shard takes from under 80% to over 90% copies that shard once an hour. Balancing by bytes would end that.

**Tests.** `TestPlansComeToRestBesideASmallDisk` and `TestAServerBeginsNoShardAgainThatNearlyFilledIt`.
