# A server with a far copy never ends its drain while the home is dark

**Open.** Hang. Found by an outside tester.

**How it shows.** A home is down, and a server with one of its far copies is drained beside a healthy neighbour. After 60 s, `theseus drain` had not returned.

**Cause.** The planner moves no shard that lacks a majority, and a drain ends only when no seat is left. That was [a choice](../dark-homes.md), since a home that returns may need the vote.

**Known fix.** Let the server go once its copy is handed on, and have the home do without its vote. Or have `theseus drain` stop and say why it can't finish, which would need another test.

**Test.** `TestAFarCopysDrainEndsWhileItsHomeIsDark` in the simulator, an expected failure. Its control leaves the home up, and must pass.
