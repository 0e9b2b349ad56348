# With a lead, a lone survivor's sweep made later objects expire at once

**Fixed.** Lost data. Found by a tester of the core.

**How it showed.** The cluster clock led the wall clocks by an hour. One server outlived the others by 45 s, in which some objects fell due. All then resumed from the others' time.
An add of 1 to a counter of 100 that had just been given 20 s made 1, and a lock of 30 s had a second holder after 3.4 s.

**Cause.** The survivor sent its sweeps to itself too, and so raised its `Horizon.Expired` by a time that was [later given up](../clocks.md#lines-of-time). A sequencer deleted whatever was due by that horizon.

**Fix.** A sweeper asks itself only when the rest of a quorum has agreed, to this sweep or to one in the last half second. Another member ignores a sweep while it suspects too many to make a quorum.
A horizon can still get ahead: a shard's majority may have run on, or two of five may not yet have noticed silent deaths. A sweep may then have deleted the version, so nothing else may follow it.
So a sequencer now refuses to update a version that is due only by the horizon, until its own clock agrees. Reads, plain writes and the expiry itself go on.
A horizon within 5 s looks just like a sequencer whose own timer is slow, and is [a case of its own](horizon-seconds-ahead-expires-early.md).

**Cost.** A shard's first sweep after a rest waits for two syncs in a row, and not for one. In the remaining cases, updates of an object that is due by the horizon fail until it expires or is overwritten.

**Test.** `TestALoneServersSweepBindsNobody` and `TestAHorizonThatIsAheadDeletesNothingEarly`.
