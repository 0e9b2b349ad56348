# A member that restarts two handovers late can't vouch for its votes

**Fixed.** Failed calls. Found by a tester of the core.

**How it showed.** In a simulation, all three members of a shard are killed within three seconds, and each is voted out before it is back. In 4 runs of 4,000 a write then ends as unknown,
although [restarts are promised to fail none](../../docs/conditions.md#5-a-death-fails-no-operation). No answer is wrong.

**Cause.** A copy that skips a configuration doesn't know who left meanwhile, so its vote log disowns all that it has seen (`ViewChanged` in `core/votelog/departure.go`). A retry counts it as missing. With a second such member the retry can't decide.

**Tried.** [Such a member now hands on its log](core-vote-log-handed-on-once.md), which is enough for the writes that began after it stopped. Before that, about one run in a hundred failed.

**Fix.** A copy that the jump removes hands on its log as it stood. The departures that it missed need no word from it: each is known to the majority that was filled in that handover, and an inquiry either hears from one of those, or counts them all as missing.
The copy still forgets if it fell asleep in a joint view, as it may be one of that majority, and if it takes a seat again or restarts first.

**Model.** `spec/departure.pml` has sleepers and late or lost logs through three handovers. It finds the hidden vote if a sleeper in a joint view is trusted too.

**Cost.** None. The 4,000 runs were not made again, and one in which the member sleeps in a joint view, or wakes while it still has its seat, can still end as unknown if a second member is missing too. That is [still open](sleeper-with-seat-forgets-votes.md).

**Test.** `TestAMemberThatSleptThroughTwoHandoversVouchesForItsVotes`.
