# A timer that is a little wrong moves an expiry

**Open.** Wrong answer. Found by the developer of the cluster clock, by reading.

**How it shows.** Both of one machine's clocks leap or stop, by under 3 s. Until its next pong that server dates objects and deletes them by a time that is out by as much.

**Cause.** A process can't tell that from being scheduled late, or from nothing at all.

**Tried.** A member doesn't answer a sweep that is over 250 ms ahead of its own clock. The scenes of horizons pass with that. But a read at the fast server then deletes the object by an update, and a stopped server still dates its puts early. It was not kept.

**Known fix.** Ask a quorum's clocks before each date and each delete. That adds a round trip to every call with a time to live, and was not built. An error within the tolerance between clocks, a second, would remain.

**Test.** `TestATimerThatIsALittleWrongHasNoConfirmedTime`, an expected failure.

**Built, and not merged.** [A patch](../late-beat.patch) ends the case of a leap forward: after a gap of over a second, a clock is unconfirmed until its peers answer. It passes the clock's scenes and planted bugs. It has not run on real servers, where it changes what a starved one does, and with it seed 8000001008 fails for a cause that isn't proven. It doesn't cover clocks that stop.
