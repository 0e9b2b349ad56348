# With a lead, a horizon that was seconds ahead let an update end an object's life early

**Fixed.** Lost data. Found by a tester of the core.

**How it showed.** This is what remained of [a survivor's sweep](survivor-sweep-horizon.md). A shard's majority had swept by a time that was later given up. Once the clock was within 5 s of that horizon,
an add to a counter with 3 s to live took it for expired.

**Cause.** A sequencer believed any horizon within `timing.SweepLead`, because its own timer might be the slow one.

**Fix.** It does so only in a cluster that is still on its first [line of time](../clocks.md#lines-of-time), where no time can have been given up. Otherwise it refuses the update until its own clock agrees,
unless the horizon is within a quarter of a second, which allows for the noise between confirmed clocks.

**Cost.** In a cluster that has had a cold start, a sequencer whose timer is slow refuses updates of an object that others have swept, for as long as it is slow by.

**Test.** `TestAHorizonThatIsAheadBySecondsDeletesNothingEarly`.
