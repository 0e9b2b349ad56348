# With a lead, a lone survivor of a recovery goes back to the clock of the servers that it gave up

**Open.** Wrong answer. Found by a tester of the fixes.

**How it shows.** The cluster clock leads the wall clocks. Two servers of three die, and `recover` runs at the third. Before any replacement has joined, the two are started behind a cut, against the advice of `recover`.
When the cut heals, the clock goes back by as long as they were down. A lease of 3 s was then read with 38 s to live. Nothing expired early. With no cut, no lead, or one replacement, the clock held.

**Cause.** A recovery gives the survivor a higher [line of time](clocks.md#lines-of-time). But `counts` lets a clock of an older line count if it is behind, and `followOne` steps back to it, as the survivor's wall clock is a quorum by itself.

**What was tried.** *A clock from before a recovery doesn't count, if its server has no seat.* That held in the simulation while the two stayed without seats. With real processes the clock still went back by 36 s, in 2 runs of 2.
The shards lack copies, so the two are given seats within a second of the heal, and count again. The change was undone.

**What was considered.** *Ignore them even with seats.* They are then a majority that confirms its own time, and the survivor would expire early what they date.
*Make them step forward to the recovery's line.* A server that is cut off just after it ran a recovery could then take the whole cluster forward, after a cold start. Both would lose data, where this bug keeps it too long.
A safe fix must have a server unset its clock when it learns that it was given up, and give it no seat until then. That wasn't built.

**Test.** `TestAfterARecoveryNoLoneClockGoesBack`, which is expected to fail.
