# `status` said that shards were serving while every read failed

**Fixed.** A wrong answer. Found by a tester.

**How it showed.** A firewall dropped TCP between the servers, and passed UDP. No call succeeded, but `status` said "short of a copy, but serving" and exited 0, and `/readyz` answered 200.

**Cause.** A shard counted as lost only if gossip had given up its majority, and gossip needs only UDP.

**Fix.** A member doesn't count once its heartbeats have stopped for 2 s, or it says that [none of its probes is answered](../sick-servers.md). Rescue and `recover` still go by gossip.

**Tests.** `TestStatusSaysSoWhenOnlyGossipGetsThrough`, and `TestSickClusterThatOnlyGossipsIsNotServing` in the simulator.
