# One slow clock could double the saved lag, and a lag that few had saved went in one step

**Fixed.** Lost data. Found by a tester of the core.

**How it showed.** One clock of three was 0.9 s slow at one cold start, and 1.8 s at the next. When it was set right, a lock of 10 s had a second holder after 8.3 s.
And if a server was down while the cluster clock lagged, and all then restarted with right clocks, the lock had one after 9.2 s.

**Cause.** A server voted for its wall clock less [its saved lag](slow-lag-jumps-at-restart.md). So it agreed with a clock that was two seconds slow, and it was outvoted by those that had saved no lag.

**Fix.** Only true wall clocks count in whether a quorum agree. The lags travel beside them, and the earliest time that any gives is taken, if a quorum of wall clocks agree with that too (`internal/mesh/clocklag.go`).
The slow server saves its lag behind its peer, in case it is set right and starts without that peer.

**Cost.** Eight more bytes in a pong. After a start beside a slightly slow clock, the next one can leave the cluster clock further behind, but never by a second.

**Test.** `TestLagsDoNotAddUp` and `TestALagOutlivesAColdStartOfAnyQuorum`.
