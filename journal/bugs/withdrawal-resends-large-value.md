# After one large update times out on a thin link, its client can never write that object again

**Open.** Failed calls. Found by a tester of the clients. The run on real servers has not been repeated since `50514f07`.

**How it shows.** An update of 1 MB ended as unknown on an uplink of 1 Mbit/s. Five small puts, 7 s apart, then failed, in 3 of 3 runs of TypeScript and C#. Go has the same rule.

**Cause.** The next write withdraws the update by sending all of it again, which can't fit the time either. A trial patch proved it.

**Proposed fix.** Withdraw by name and id, with no values, and let a late answer settle the write.

**Test.** `TestASmallPutFollowsALargeUpdateThatEndedAsUnknown` is expected to fail.
