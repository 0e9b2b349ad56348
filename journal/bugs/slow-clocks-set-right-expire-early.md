# Slow clocks that are set right after an outage end lives early

**Open.** Lost data. Found by the simulator.

**How it shows.** Every machine's clock is slow when the cluster stops, so the outage is left out. When they are set right, the cluster clock steps forward by that outage, and objects that were dated in between go early.

**Why no rule can be right.** Take a second history. The clocks were right, the lead was real, and every machine is then suspended for as long as the first history's step. A hypervisor stops the timer too, and NTP then steps the wall clock.
Every timer, wall clock, disk and message is the same in both. In the second the objects are overdue, and no read may show them. In the first they are not, and none may hide them.
To wait doesn't help, as nothing later tells the two apart.

**Tried.** A clock that has had the time never follows a step of all the wall clocks. The test then passes, and three tests of suspensions fail, since a time that is behind by the suspension is confirmed. It was not kept: that error has no bound, and needs no wrong clock.

**Test.** `TestSlowClocksThatAreSetRightAfterAnOutageEndNoLifeEarly`, an expected failure. It plays both histories, and requires the same reading from each.
