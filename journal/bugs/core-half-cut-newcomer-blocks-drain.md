# One server that reached only its own region blocked that region's drains

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** A new server reached its neighbours and no other region. Gossip kept it live through them, so the plan gave it shards. A drain stopped half-way, beside a healthy server with room.

**Cause.** The plan fixes one destination from gossip alone, and only that server may make the move. It waited without limit for links to a majority.

**Fix.** A newcomer that has had no working links to a majority of a shard for five seconds, while gossip takes that majority to be up, says in gossip that it is *stranded* (`core/node/reach.go`), and logs a warning.
Plans then give it nothing. It keeps the seats that it has, and goes on dialling that shard's members. Once it reaches them it is given its share.

**Cost.** A byte of gossip, which older builds ignore. A stranded server at first took none of the shards that it could reach, which was [a bug too](one-shard-strands-every-server.md). If it is its region's only spare server, a drain goes to another region.

**Tests.** `TestANewcomerThatCannotJoinIsPassedOverUntilItCan` and, on real servers, `TestAHalfCutNewcomerStopsNoDrain`.
