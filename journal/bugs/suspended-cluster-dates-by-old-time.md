# After every machine was suspended at once, objects can be dated by the old time

**Fixed.** Lost data. Found by the outside check.

**How it showed.** The host paused the virtual machine that ran a whole cluster. Its timers then lacked 78 s that its wall clock had. The servers doubted their time, confirmed the old one, and up to a second later stepped forward by 78 s.
An object that was written in between, with a time to live of 9.7 s, was gone within about a second. Objects without one aren't affected, and neither is a cluster of which any member ran on.

**Cause.** A suspension looks like a step of the wall clock. So servers that were stopped together resume their timers' time, whatever their wall clocks say (`vote` in `internal/mesh/clock.go`).
Only afterwards do they learn that every member's clock has passed it, which [moves the cluster clock](../clocks.md#what-no-rule-can-do).

**What is fixed.** The case with every member up. A server whose wall clock has just leapt ahead stays in doubt until the step has come, or a peer's wall clock bears out the old time, or 4 s have passed (`awaitsStep`).

**Cost.** Up to 4 s of doubt, if a server's wall clock and those of all its peers have leapt together. So does a step of one wall clock while a member is down and the other's clock is a second or more fast. Spin's model has no suspensions.

**What stayed open.** If a member is down, or isn't heard within those 4 s, the others confirm the old time, and step forward when it is back. Until then they can't tell a suspension from two wrong clocks.
To wait for that member would make every time to live unavailable for as long as it is down, and never to step [fails at the next restart](../clocks.md).

**Test.** `TestServersThatWereSuspendedTogetherDateNothingByTheOldTime` for what is fixed. `TestASuspensionBesideADeadMemberDatesNothingByTheOldTime` showed it. Both are in the simulation of the clocks.

**Fixed at last** by [claims](../clock-claims.md). A wall clock that has run ahead of the timer makes a claim unsure, so the servers wait for the missing member or an operator. That is the wait which was refused above. The test is an ordinary one.
