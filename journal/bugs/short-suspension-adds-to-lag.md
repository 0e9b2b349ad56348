# A suspension of under a second went unnoticed, and added to a lag

**Fixed.** Wrong answer: what a clock dates while it is behind goes early by as much. Found by [seed 220268](../runs/soaks.md) at `fa686ca2`.

**Cause.** A replay that printed every clock showed the cluster 0.483 s behind, which is allowed. One server was suspended, and the storm's end woke it after 0.815 s. Only a gap of over a second unset a clock, so it stayed confirmed, 1.298 s behind.
Each beat forgot the last gap, so several short suspensions added up too.

**Fix.** A wall clock that gains 100 ms on the timer between two beats unsets the clock, which then takes a peer's time. And the timer's time is a sure claim only while the lag and the gap together are within a second.

**Cost.** A forward step of the wall clock by 0.1 to 1 s now costs that server a round trip of doubt. Shorter suspensions are still just a timer that drifts.

**Test.** `TestShortSuspensionsDoNotAddUp`.
