# A member that falls asleep during a handover, and misses the next, can't vouch for its votes

**Open.** Failed calls. Found by a tester of the core.

**How it shows.** A member stops in a joint view, the next handover removes it, and it returns with its vote file. A retry of a write from before its return counts it as missing.
If a second member is missing too, that write ends as unknown. No answer is wrong.

**Cause.** As for [a sleeper that keeps its seat](sleeper-with-seat-forgets-votes.md), it doesn't know who left meanwhile. It may have been filled in the first handover, and so be one of the majority that answers for that departure.
Its log therefore forgets all that it has seen (`ViewChanged` in `core/votelog/departure.go`).

**Tried.** Trusting its log, as that of [a sleeper in a stable view](core-sleeper-forgets-its-votes.md) is. That hides a vote, as `spec/departure.pml` shows.

**Not tried.** Having it learn the departures that it missed from the other members.

**Test.** `TestAMemberThatFellAsleepInAJointViewVouchesForItsVotes` in the simulator, an expected failure. It looks at the log that the member hands on, and makes no retry.
