# A server with a far copy never ends its drain while the home is dark

**Open.** Hang. Found by an outside tester.

**How it shows.** A home is down, and a server with one of its far copies is drained beside a healthy neighbour. After 60 s, `theseus drain` had not returned.

**Cause.** The planner moves no shard that lacks a majority, and a drain ends only when no seat is left. That was [a choice](../dark-homes.md), since a home that returns may need the vote.

**What was fixed.** `theseus drain` no longer hangs. Once the server has had nothing but votes left for 30 s, the command says so and exits 6 (`TestADrainThatWaitsForAMajorityIsNotFollowedForEver`).

**Why the server stays.** Its exit 0 says that nothing depends on its disk. Only a majority can move a vote, and the dark home is that majority. If the home comes back a server short, this vote is the shard's quorum, and without it an operator must accept a loss. So no exit is known that is both early and true.

**Test.** `TestAFarCopysDrainEndsWhileItsHomeIsDark` in the simulator, an expected failure. Its control leaves the home up, and must pass.
