# With a lead, a lone survivor of a recovery goes back to the clock of the servers that it gave up

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** The cluster clock leads the wall clocks. Two servers of three die, and `recover` runs at the third. Before any replacement has joined, the two are started behind a cut, against the advice of `recover`.
When the cut heals, the clock goes back by as long as they were down. A lease of 3 s was then read with 38 s to live. Nothing expired early. With no cut, no lead, or one replacement, the clock held.

**Cause.** A recovery gives the survivor a higher [line of time](../clocks.md#lines-of-time). But `counts` let a clock of an older line count if it was behind, and `followOne` stepped back to it, as the survivor's wall clock is a quorum by itself.

**Fix.** A recovery's lines are an *era* (`internal/mesh/clockrecovery.go`). Once a majority of every shard has saved it, the era is *firm*, and readings say so.
A clock of an earlier era then moves no other, with a seat or without. When it hears of the firm era it is unset, and takes the time as a restarted server would. Until then it still disputes the time.

| option | why not |
| --- | --- |
| a clock from before a recovery doesn't count, if its server has no seat | Tried. The shards lack copies, so the two have seats within a second. With real processes the clock still went back by 36 s |
| ignore them even with seats | They are then a majority that confirms its own time, and the survivor would expire early what they date |
| they step to any recovery's line, firm or not | A server that is cut off just after it ran a recovery could take the whole cluster forward, after a cold start |

**Cost.** A new field in the handshake and a new value of a pong's last byte, which an older release takes for the old one. If the servers that were given up run such a release,
the survivor stays in doubt until they are stopped or restarted. Spin's model has no views, so only the simulation of the clocks checks this rule.

**Test.** `TestAfterARecoveryNoLoneClockGoesBack`, `TestServersThatWereGivenUpTakeTheSurvivorsTime` and `TestAnEraThatNoMajorityHasSavedTakesNoClockForward`. With real processes, `TestServersThatWereGivenUpTurnNoClockBack`.
