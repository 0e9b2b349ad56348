# With a lead, a time that a server has given up stays in its vote logs, and a later death fails writes

**Open.** Failed calls. Found by a tester of the fixes.

**How it shows.** The cluster clock leads the wall clocks. Two servers of three stop for a minute, while clients keep trying puts at the third. The two start first, and the third rejoins and [gives up its later time](../clocks.md#lines-of-time).
After 18 s of calm one of the two is killed, and 20 puts of a few thousand end as unknown. With no lead, or no puts at the lone server, none does.

**Cause.** This is from the code. Alone, the third server votes for tags that are dated by its clock. Once those votes have left its log, or it has rebooted, the log says that it may have forgotten any write up to their time, which is now in the future.
So its reports on fresh writes are incomplete, and with a dead member a retry misses two of three. It lasts until the clock has caught up: about as long as the server ran on alone. [An earlier bug](future-seen-breaks-retries.md) had the same effect.

**What was tried.** *Judge `Log.Stale` by the clock, if that is earlier than what the log has seen.* With real processes 20 puts still ended as unknown, both with a reboot and without. It doesn't touch what the log has forgotten, and was not kept.

**What was considered.** *Lower the forgotten time when the clock gives way.* A retry of a write from before the step could then be told that it had no votes, and take effect twice.
A log would have to know each write's line of time, which tags don't carry. That wasn't built.

**Test.** `TestAVoteByATimeThatWasGivenUpFailsNoRetry`, which is expected to fail. It plays the retry between real copies, and takes the step of the clock as given.

**Narrowed** by [claims](../clock-claims.md). With a lead, an outage now counts, so in this scene the third server gives up no time (`TestWithALeadAServerThatRanOnAloneGivesUpNoTime`). It still does if every clock was ahead and is set right in a long outage, or on an operator's word.

**Narrowed again.** In the simulator, with the real cluster clock and a word, a minute of puts at the lone server took its time bound 50 s further, and the retry ended as unknown. A server now begins no write while too many of the shard's members are neither in the gossip nor linked (`runsAlone` in `core/node/timebound.go`).
`TestPutsAtAServerThatRanOnAloneFailNoLaterRetry` fails without that. What is left is the few seconds before the others are given up, and a server that reboots after it has served some other shard by the later time.
