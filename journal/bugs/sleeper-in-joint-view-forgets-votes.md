# A member that falls asleep during a handover, and misses the next, can't vouch for its votes

**Fixed.** Failed calls. Found by a tester of the core.

**How it shows.** A member stops in a joint view, the next handover removes it, and it returns with its vote file. A retry of a write from before its return counts it as missing.
If a second member is missing too, that write ends as unknown. No answer is wrong.

**Cause.** As for [a sleeper that keeps its seat](sleeper-with-seat-forgets-votes.md), it doesn't know who left meanwhile. It may have been filled in the first handover, and so be one of the majority that answers for that departure.
Its log therefore forgets all that it has seen (`ViewChanged` in `core/votelog/departure.go`).

**Tried.** Trusting its log, as that of [a sleeper in a stable view](core-sleeper-forgets-its-votes.md) is. That hides a vote, as `spec/departure.pml` shows.

**Fix.** Only an install ends a joint view, so the member knows who left in the one handover that can have filled it. It notes that departure, and is then a sleeper in a stable view.
It never gets that leaver's log, which used to spoil its own final log. A final log now lists such departures, and its heir takes them over.

**Cost.** One more field in a message between peers.

**Test.** `TestAMemberThatFellAsleepInAJointViewVouchesForItsVotes` in the simulator looks at the log that the member hands on. `TestASleeperHandsOnTheDepartureThatOnlyItKnows` checks that no vote is hidden.
