# Servers that restart in turn without their votes push each other's time bounds ahead

**Open.** Failed calls. Found by a tester of the fixes.

**How it shows.** Only in a test of the bound itself. Two servers take turns to restart without their vote files, less than 4 s apart, and their bounds gain on the clock at each turn.
Once that is 10 s, [no retry can be traced](bug-future-seen-breaks-retries.md), and a later death leaves writes unknown, until the clock has caught up. No answer is wrong.

**Cause.** A server that starts without its votes says that it has seen everything up to its bound. A peer takes that for a write's time, and puts its own bound 4 s beyond (`admits` in `core/node/timebound.go`).

**Attempts.** A server's own bound no longer raises its next. That doesn't cover a peer's. The next thing to try is to add the lead to the clock alone, and not to a time that a peer has only seen.

**Test.** `TestRestartsInTurnRaiseNoBoundsIntoTheFuture` in `internal/core/node`, an expected failure. Its clock stands still, which is the worst case.
