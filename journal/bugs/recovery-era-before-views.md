# With a lead, a survivor got a recovery's era up to a tick before its views

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** With real processes and clients, and a cluster clock that led the wall clocks. Two servers of three were killed, and a new one ran `recover`. It was killed 15 to 45 ms after it had forced the views.
The survivor then stopped, the "lost" servers resumed without it, and it came back. Of the runs in which it lacked the views, 8 of 10 took the clock forward by 7 s, and locks of 9 s ended early.
Before [the era was sent ahead of data](recovery-era-dies-with-its-server.md), 1 of 11 did.

**Cause.** The era goes out with any message, and the forced views waited up to 100 ms for the next tick's rumour. So the survivor could keep the era of a recovery of which nothing else was left, and that era overruled the time of a true majority.

**Fix.** The event that forces the views and begins the era also sends the rumour (`Node.SpreadViews`, called by `recoverShards` in `internal/server/recover.go`). The survivor then had the views in 10 runs of 10.

**Cost.** None. The same message goes sooner.

**What is left.** The window is narrower, and not closed: see [the open bug](recovery-by-fast-clock-wins.md).

**Test.** `TestAForcedViewOutlivesTheServerThatForcedIt` in the simulator, which fails if `SpreadViews` does nothing. The simulator has no `internal/server`, so no test checks that the server calls it.
