# A dead far copy gets no stand-in while the last server outside the home drains

**Fixed.** Hang. Found by an outside tester.

**How it shows.** Under `--survive region`, two servers are outside the home. One drains and the other dies. No put to the dead server's shard succeeded in 50 s, though the drainer stayed up.

**Cause.** `placement.StandIns` and the planner take only live servers, while `lastAbroad` keeps the drainer for its other far copies.

**Fix.** A draining server is the last candidate for a far seat that writes wait for, and accepts it. A voted-out server that is sick or draining takes such a seat back if no other far copy is up. A drain never resigns a seat to another drainer.

**Test.** `TestTheLastServerAbroadStandsInThoughItDrains` in the simulator failed before the fix. Its control has no drain.
