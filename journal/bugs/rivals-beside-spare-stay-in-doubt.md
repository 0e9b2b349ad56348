# With a lead, two members with rival times stay in doubt beside a server that has no seat

**Fixed.** Failed calls. Found by a random test of recoveries in the simulation of the clocks.

**How it shows.** The cluster clock leads the wall clocks, and only two members of each shard are running. At a cold start they begin the same [line of time](../clocks.md#lines-of-time) from different saved times.
If a third server is running that has no seat, all stay in doubt, and objects with a time to live are unavailable. No answer is wrong.

A third seat ends it. In the simulation, 25 of 3,000 random histories with two members ended so, and a third seat ended all 25. So after a recovery, it lasts only until the shards have more copies.
Real processes were run with a build that forced the rivalry, and one member of three dead. A spare in the dead one's region got its seats, and the doubt ended after 3 s. A spare in another's region got none, and in one run of three the doubt was still there when it ended, after 50 s.

**Cause.** Of just two set clocks, the later gives way, and the next line begins from the earlier time (`followOne`). Among three or more, a step needs the majority of some shard, which neither time has.

**What was considered.** *Leave out the clocks that have no seat,* or *let any rival give way after 4 s.* Either ends the doubt by taking the earlier time, though objects may have been dated by the later one.
That makes [a wrong answer](lead-unsettled-line-turns-clock-back.md) more common, to save a wait. So neither was done.

**What helps.** Start the missing member, or add a server in its region. A restart of the member with the earlier time ends it too.

**Test.** `TestRivalsBesideASpareFindATime` showed it.

**Fixed at last** by [claims](../clock-claims.md). Two members' claims don't depend on whom each has heard, so they are no rivals. The test is an ordinary one.
