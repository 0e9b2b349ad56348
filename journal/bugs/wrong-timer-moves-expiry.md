# A timer that is a little wrong moves an expiry

**Open.** Wrong answer. Found by the developer of the cluster clock, by reading.

A leap forward is fixed. A stop is not.

**How it shows.** Both of one machine's clocks leap by under 3 s, or stop. Until its next pongs that server dates objects and judges them by a time that is out by as much.
A leap ended anyone's lock early. After a stop, the server's own puts go early, and it shows objects late.

**Cause.** A process can't tell a leap from being scheduled late, and believed any gap of under 3 s. It can't tell a stop from nothing at all.

**The fix for leaps** (`core/clock/late.go`). The clock beats four times a second. After a gap of over a second it stays set, but is unconfirmed until it has readings that were asked for since:
agreeing ones from the majority of some shard, or one from every linked peer. Older readings are offsets from the timer, so they bear out any leap. A leap within the tolerance between clocks, a second, is still believed.

Disaster seed 8000001008 failed when this was first built. No clock was late in it at the time: the seed had taken another course, into [a bug of its own](fast-newcomers-outvote-the-time.md).

**Cost.** An idle server wakes four times a second, not once. After a freeze of 0.75 to 3 s, writes and calls with a time to live can wait a round trip, as they did after a longer one.
On three real servers 40 to 120 ms apart, 30 freezes of 1.2 to 2.4 s failed none of 90 waiting calls: of one server, of all, and of one beside a silent member. The median wait after waking rose from 0.09 s to 0.13 s.
A leap itself can't be staged on a real process, so only the simulator shows the gain.

**Tried.** A member doesn't answer a sweep that is over 250 ms ahead of its own clock. The scenes of horizons pass with that. But a read at the fast server then deletes the object by an update, and a stopped server still dates its puts early. It was not kept.

**Known fix for stops.** Ask a quorum's clocks after each call has arrived, and before it is dated or judged. That adds a round trip to every call with a time to live, and was not built.

**Tests.** `TestASmallLeapOfBothClocksEndsNoLifeEarly` in the simulator, `core/clock/late_test.go`, and three planted bugs. For a stop, `TestATimerThatIsALittleWrongHasNoConfirmedTime`, an expected failure.
