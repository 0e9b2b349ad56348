# Slow clocks that are set right after an outage end lives early

**Fixed.** Lost data. Found by the simulator.

**How it showed.** Every machine's clock is slow when the cluster stops, so the outage is left out. When they were set right, the cluster clock stepped forward by that outage, and objects that were dated in between went early.
On real processes, an outage of 5 s and a rolling restart with right clocks shortened a lock by as much.

**Cause.** Take a second history. The clocks were right, the lead was real, and every machine is then suspended for as long as the first history's step. Every timer, wall clock, disk and message is the same in both.
In the second the objects are overdue, and in the first they are not. So no answer is right in both, and the clock gave the second's. A refusal is right in both.

**Fix** (`core/clock/leftout.go`). A time is marked once it has left an outage out: in pongs, to newcomers, and on disk. Wall clocks never step a marked time forward, whether it is running or being elected after an outage or a suspension.
It is in doubt instead, with the reason `clocks_stepped`. That ends when the clocks are set back, which loses nothing, or with `confirm-time`, which takes the step and clears the mark.

The first fix counted how much was left out, and guessed from a step's size whether it was a correction. A tester added three quick restarts to an outage of 20 s, and a lock lost all of it. Drift did the same.
The second allowed twice the count, and took any step at a cold start for the outage. That left objects going early if the clocks were set right during a second outage. The count and both guesses are gone.

That word still shortens every time to live that is running. So `status`, the command's help and the runbook say to wait first until the locks have run out. A longer-lived object goes early, but by the operator's choice.

**Cost.** Such a step stops calls with a time to live until an operator acts, once for each lead. That includes machines that start with a clock that was reset, and get NTP only after Theseus is up.
So does the first cold start that finds the wall clocks past a marked time, though every clock was right: that is also how a real lead ends.
A cluster that has never had a lead of over a second pays nothing, however often it is suspended. A laptop's `theseus dev` pays once, if its clock was set back while it ran and it has slept twice since.

| tried | result |
| --- | --- |
| Never follow a step of all the wall clocks | Three tests of suspensions fail, since a time that is behind by the suspension is confirmed. That error has no bound, and needs no wrong clock |
| Doubt at a cold start too | Built, and taken out because 130 of 960 runs of `TestALeadNeverGrows` and `TestClocksThatAreSetRightAtAnyMomentGainNothing` "never had the time again". That was a wrong reading: they lacked only an operator. One word ends the doubt in every such run, and the tests now give it |
| Doubt at a cold start only when every member is heard, and every wall clock has passed the time | One line, and it passed the bug's test. But a quorum is enough to elect a time once the lead is gone, and does so before the last member is heard. Objects went ten minutes early in 3 of 21 histories. So the rule is at the election |
| Stay behind the wall clocks by what was left out, for good | Not built. It would lose nothing and need no operator. But every use of a wall clock would have to subtract an agreed number: claims, `EXAT`, backups, the reports of wrong clocks. |

**Tests.** `core/clock/leftout_test.go`, `TestALockOutlivesTheCorrectionOfSlowClocks` and `TestALockOutlivesACorrectionInASecondOutage` on real processes, `spec/leftout.pml`, and five planted bugs.
