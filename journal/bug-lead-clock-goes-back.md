# With a lead, the clock goes back past times that a shard has used

**Open.** Wrong answer. Found by a tester of the fixes.

**How it shows.** The cluster clock leads the wall clocks, because those were once ahead. Four servers of six stop, and two that share a shard serve it for 40 s more. They stop too. The four start, and then the two.
A lease of 3 s that the two gave is then read with 35 s to live. Adds fail for 22 s, both to a counter that they had updated and to a new object with a short time to live. Both effects grow with how long the two ran on.
Nothing expires early.

**Cause.** With a lead, the four can only resume from their saved time, and the two [give way](clocks.md#lines-of-time). But the two have dated expiries, outcomes and a horizon by their later time.

**What was considered.** None of these was built.

- *The four take the later time when they hear it.* That ends early whatever they have dated, which is [the worse bug](bug-clock-lead-survivor-steps-time.md) that lines of time fixed.
- *With a lead, a cold start waits for a member of every majority of every shard.* Then a few dead servers stop every call that meets an expiry, and [no operator can end that](bug-confirm-time-steps-forward.md).
- *With a lead, a clock is confirmed only while a quorum is known to run.* This is the likely fix. But a server has links to few others, so it needs a lease that gossip renews,
  and updates in doubt need a date that stands still. A mistake there would put healthy clusters in doubt.

**What is fixed.** `confirm-time` could turn the clock back in the same way, and [now refuses](bug-confirm-time-steps-forward.md).

**A lesser case.** With a lead and one server of three dead, one that was frozen and one that has restarted stay in doubt, as one votes for its lead and the other for its wall clock. Restarting the frozen one ends that, as the runbook says.

**Test.** `TestTheClockGoesBackPastNoTimeThatAShardHasUsed`, which is expected to fail.
