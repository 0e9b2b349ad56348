# A routing client dialled a retired server for ever, if its shards had left the region

**Fixed.** Failed calls. Found by a tester of the fixes.

**How it showed.** With four regions and three copies, a region's only server retired, and its shards went to another region. A routing client came home to a new server, and dialled the old one every few seconds, where two attempts are promised.

**Cause.** A shard map never withdraws a route, since a server that is cut off takes all the others for dead. A shard with no holder in the region so kept its last route.

**Fix.** A server names itself for each shard whose members it knows all to be in other regions. It relays those requests, as some server had to. Clients of every build follow that, in Go and TypeScript. C# doesn't route.

**What it costs.** A client sends those shards' requests to its main server, where it used to spread them over its links.

**Test.** `TestARoutingClientForgetsAServerWhoseShardsHaveLeftItsRegion` in `test/faults`.
