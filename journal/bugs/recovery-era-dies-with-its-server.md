# With a lead, a recovery whose server stops at once leaves the lost servers' time in force

**Fixed.** Lost data. Found while fixing [another](earlier-recovery-takes-clock-forward.md).

**How it showed.** Only in the simulation of the clocks. The cluster clock leads the wall clocks. The server that runs `recover` stops when the other survivors have the forced views, but have not yet read its clock.
They resume from their saved time. If a server that was given up was then started, against the advice of `recover`, and had a later time on a line that was as new, the clock stepped forward to that. Objects expired early by as much.

**Cause.** The views and the recovery's era travelled apart: the views in the node's messages, and the era in the next pong. So one could outlive the other.

**Fix.** A server that has a new era sends a reading ahead of its next data on each link (`tellEra` in `internal/mesh/link.go`), and a server saves a new line before it gives its node any message.
So whoever passes the views on has passed the era on first. The reading answers no ping, so its age is unknown. A running clock takes the era only if the reading is within a second of its own time.
An unset clock takes the reading as a floor (`hearEra`).

| option | why not |
| --- | --- |
| spread the era first, and force the views afterwards | If the recovery is then abandoned and the lost servers return, the era overrules the time of a true majority |
| every server that sees most of its views leap begins an era | The servers that were given up see that too, and could begin one with their own time. Heirs would pick different numbers, and the highest could be cut off with a later time |
| a running clock takes the era if its last measured reading of the sender agreed | Tried. The sender may have changed its time since. In the simulation the clock went back by a minute |
| put the era in the forced configuration | It changes the format of views, on disk too, and older releases would drop the field. It still wouldn't say whose time the era is |

**Cost.** One more frame on each link for each era, and none in a cluster that has never had one. It is a pong that was held for a negative time, which older releases ignore, and those that have no lines are not sent it.
So a survivor that runs an older release still has the gap. Survivors now usually have the era a moment before the views, where they had it a moment after. Spin's model has no views, and doesn't check this.

**What is left** has [a file of its own](recovery-by-fast-clock-wins.md).

**Test.** `TestARecoveryWhoseServerStopsAtOnceTakesNoClockForward` and `TestNewsOfAnEraRenamesNoOtherTime` in the simulation of the clocks, and `TestAnEraArrivesBeforeTheDataThatFollowsIt` on real links.
No test checks the order of the two saves, or kills a real process at that moment.
