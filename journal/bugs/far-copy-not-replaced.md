# A dead far copy gets no stand-in while the last server outside the home drains

**Open.** Hang. Found by an outside tester.

**How it shows.** Under `--survive region`, two servers are outside the home. One drains and the other dies. No put to the dead server's shard succeeded in 50 s, though the drainer stayed up.

**Cause.** `placement.StandIns` and the planner take only live servers, while `lastAbroad` keeps the drainer for its other far copies. This was read in the code, and not proved by a patch.

**Known fix.** Draining or sickness should lower a candidate's rank, and never exclude the only one.

**Test.** `TestTheLastServerAbroadStandsInThoughItDrains` in the simulator, an expected failure. Its control has no drain, and must pass.
