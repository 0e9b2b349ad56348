# Servers that restart in turn without their votes push each other's time bounds ahead

**Fixed.** Failed calls. Found by a tester of the fixes.

**How it showed.** Only in a test of the bound itself. Two servers take turns to restart without their vote files, less than 4 s apart, and their bounds gain on the clock at each turn.
Once that is 10 s, [no retry can be traced](future-seen-breaks-retries.md), and a later death leaves writes unknown, until the clock has caught up. No answer is wrong.

**Cause.** A server that starts without its votes says that it has seen everything up to its bound. A peer took that for a write's time, and put its own bound 4 s beyond (`admits` in `core/node/timebound.go`).

**Fix.** A time that a peer has only seen moves the bound ahead of need only as far as the clock would. The first one that is beyond the bound is matched, with no lead (`coversSeen`).
Later ones in the same process are led as before, since copied values that arrive uncovered are dropped, and a fast peer's time keeps rising. A server that restarts has its match again, so turns gain nothing.

**Cost.** Beside a peer whose times are over 2 s ahead, a member that doesn't get those writes itself may have to fetch a chunk of values again, once in 4 s.

**Test.** `TestRestartsInTurnRaiseNoBoundsIntoTheFuture` in `internal/core/node`. Its clock stands still, which is the worst case. `TestABoundGetsAheadOfASeenTimeThatKeepsRising` guards the other side.
