# With a lead, the clock went back past times that a shard had used

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** The cluster clock led the wall clocks, because those were once ahead. Four servers of six stopped, and two that shared a shard served it for 40 s more. They stopped too. The four started, and then the two.
A lease of 3 s that the two had given was then read with 35 s to live, and adds failed for 22 s. Both effects grew with how long the two had run on. Nothing expired early.

**Cause.** With a lead, the four could only resume from their saved time, and the two [gave way](../clocks.md#lines-of-time). But the two had dated expiries, outcomes and a horizon by their later time.

**Fix.** With a sign of a lead, a cold start waits until it hears a majority of *every* shard, and not just of most. One of those has saved the last time that the shard used, and the latest saved time wins.
That was first rejected, because no operator could have ended the wait. Now [`confirm-time` can](confirm-time-refuses-quorum.md).

| option | why not |
| --- | --- |
| the four take the later time when they hear it | It ends early whatever they have dated, which is [the worse bug](clock-lead-survivor-steps-time.md) |
| with a lead, a clock is confirmed only while a quorum is known to run | It needs a lease that gossip renews, and would stop a shard that has its majority in a cluster that never stopped |

**A lesser case.** With a lead and one server of three dead, one that was frozen and one that had restarted stayed in doubt, as one voted for its lead and the other for its wall clock.
After 4 s the first now votes for its wall clock too, if that is the earlier and a peer agrees with it. That is what restarting it did.

**Cost.** With a lead, after every server has stopped, one shard without a majority keeps all objects with a time to live unavailable, until it has one or an operator confirms the time.

**What no rule can do.** With a lead, the outage itself isn't counted, so an object outlives its time by that long. The first test of this bug, on real processes, still sees its lease with 0.3 s left for that reason.
And if every clock was ahead and is set right during an outage that outlasts their error, the servers that stopped first have no sign of a lead. The clock can then go back by that error at most.

**Tried for the operator's word.** With a lead, `confirm-time` was made to refuse until every member is heard. It then does next to nothing, since all the members find the time by themselves, and one dead server keeps it in doubt.
26 tests of the clock failed, such as `TestAnOperatorsWordEndsAQuorumsWaitWithALead`, so it was not kept. The command already refuses if the missing servers could have served a shard, until the operator names them.
To hold a drain while its server's time is in doubt was not tried.

**Test.** `TestTheClockGoesBackPastNoTimeThatAShardHasUsed` and `TestWithALeadFrozenAndRestartedServersFindATime`.
