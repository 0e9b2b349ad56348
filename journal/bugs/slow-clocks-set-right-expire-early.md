# Slow clocks that are set right after an outage end lives early

**Open.** Lost data. Found by the simulator.

It is fixed for a cluster that runs while the clocks are set right. It stays open if they are set right during a second outage.

**How it showed.** Every machine's clock is slow when the cluster stops, so the outage is left out. When they were set right, the cluster clock stepped forward by that outage, and objects that were dated in between went early.
On real processes, an outage of 5 s and a rolling restart with right clocks shortened a lock by as much.

**Cause.** Take a second history. The clocks were right, the lead was real, and every machine is then suspended for as long as the first history's step. Every timer, wall clock, disk and message is the same in both.
In the second the objects are overdue, and in the first they are not. So no answer is right in both, and the clock gave the second's. A refusal is right in both.

**Fix** (`core/clock/leftout.go`). A time carries how much it has left out: in pongs, to newcomers, and on disk. If the wall clocks were set back during the outage, that is unknown, and counts as endless.
When every wall clock then passes a running clock, the time is in doubt, with the reason `clocks_stepped`. If they all step at once, as in a suspension, that takes a step that ends a lead, or is at most twice the count. The doubt is saved, so a restart doesn't end it.
It ends when the clocks are set back, which loses nothing, or with `confirm-time`, which takes the step and clears the count.

At first any step beyond the count was followed, and outages of under a second weren't counted. A tester of the fix added three quick restarts to an outage of 20 s, and a lock lost all of it. Drift did the same.

That word still shortens every time to live that is running. So `status`, the command's help and the runbook say to wait first until the locks have run out. A longer-lived object goes early, but by the operator's choice.

**Cost.** Such a step stops calls with a time to live until an operator acts, once for each lead. That includes machines that start with a clock that was reset, and get NTP only after Theseus is up.
A cluster that has never had a lead of over a second pays nothing, however often it is suspended. A laptop's `theseus dev` pays only if its clock was set back while it ran, it has slept since,
and a later sleep is either under twice what was left out or ends the lead. A pong has nine more bytes.

| tried | result |
| --- | --- |
| Never follow a step of all the wall clocks | Three tests of suspensions fail, since a time that is behind by the suspension is confirmed. That error has no bound, and needs no wrong clock |
| Doubt at a cold start too, if the time has left an outage out and the wall clocks have passed its lead | Built. It covers a correction during a second outage, if a lead remained. But that is also how every real lead ends, so right clocks needed an operator after a plain restart: 118 of 480 runs of `TestALeadNeverGrows`, and 12 of 480 of `TestClocksThatAreSetRightAtAnyMomentGainNothing`, never had the time again. It was taken out |
| Doubt after any step, of any size | Not built. Once a laptop's clock had been set back by two seconds, its second sleep would need a word |
| Stay behind the wall clocks by what was left out, for good | Not built. It would lose nothing and need no operator. But every use of a wall clock would have to subtract an agreed number: claims, `EXAT`, backups, the reports of wrong clocks. It is the fix that is left |

**What stays.** Objects go early by the first outage if the clocks are set right while the whole cluster is stopped again, or if the last server that has the time restarts before the others have taken it. So they do if the first outage was longer than the clocks were slow, and the correction comes with a suspension.

**Tests.** `core/clock/leftout_test.go`, `TestALockOutlivesTheCorrectionOfSlowClocks` on real processes, `spec/leftout.pml`, and five planted bugs.
`TestSlowClocksThatAreSetRightInASecondOutageEndNoLifeEarly` is the expected failure.
