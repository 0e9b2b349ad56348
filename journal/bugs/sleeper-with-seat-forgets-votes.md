# A member that misses two handovers, and keeps its seat, can't vouch for its votes

**Fixed.** Failed calls. Found by a tester of the core.

**How it shows.** A member is away for two handovers, and returns with its vote file. A retry of a write from before its return counts it as missing. If a second member is missing too, that write ends as unknown,
although restarts are promised to fail none. So it is for a member that fell asleep in a joint view. No answer is wrong.

**Cause.** A copy that skips a configuration doesn't know who left meanwhile, so its log disowns all that it has seen (`ViewChanged` in `core/votelog/departure.go`).

**Attempts.** A copy that the jump removes [now hands on its log](core-sleeper-forgets-its-votes.md). To trust a sleeper in a joint view too hides a vote, as `spec/departure.pml` shows.

**Fix.** The plan was to learn the missed departures from the other members. It needn't: it was filled in none of those handovers, so it is not one of the majority that answers for them, with a seat or without. It keeps its log, unless it has slept through a recovery. `spec/departure.pml` agrees.

**Cost.** None.

**Test.** `TestAMemberThatKeptItsSeatThroughTwoHandoversVouchesForItsVotes` in the simulator. It looks at the member's log, and makes no retry. The joint view has [its own entry](sleeper-in-joint-view-forgets-votes.md).
