# With a lead, `confirm-time` refused even when a quorum was up

**Fixed.** Failed calls. Found by a tester of the fixes.

**How it showed.** The cluster clock had a lead, and a quorum started whose wall clocks disagreed. Every server refused `confirm-time`, and said to start the servers that were missing, even if none was.
A recovery was no way out either, as it needs lost servers and survivors whose clocks agree. If the clocks couldn't be set, objects with a time to live stayed unavailable.

**Cause.** [The refusal](confirm-time-steps-forward.md) is there because only a quorum knows the newest line of time. It didn't ask whether a quorum was heard.

**Fix.** With a lead, the server links to every member. If it hears a quorum within 2 s, it begins a line as a cold start does: from the latest saved time or its own wall clock, and confirmed only once a quorum has saved it.
So the operator's word replaces the agreement of the wall clocks, and [the wait for every shard](lead-clock-goes-back.md), but never the quorum.

With no quorum it still refuses. Most shards then have no majority, and the way out is the same as for their data: start the missing servers, or recover. After a recovery the survivors are a quorum.

**Cost.** A refusal takes 2 s. If a missing shard's majority had run on after the others, the operator's word makes its objects late by that long.

**Test.** `TestAnOperatorsWordEndsAQuorumsDoubtWithALead`, and `TestWithALeadAnOperatorHasAWayOutOfEveryDoubt` for whole servers and the recovery.
