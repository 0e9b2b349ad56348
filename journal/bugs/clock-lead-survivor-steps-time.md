# With a lead, servers that restart twice take the later time of one that ran on alone

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** The cluster clock leads the wall clocks, because those were once ahead. Two servers stop, and the third runs on behind a cut. The two resume from their saved time and grant a lock.
They stop again, the cut heals, and they start. They take the third's time, which is later by their first outage, and whatever they dated meanwhile goes early by as much.

**Cause.** With a lead, the wall clocks don't say how long an outage was, so a cold start begins a new line of time. Nothing said which of two lines is the newer.
By reading, a later *saved* time does the same: one that a survivor saved in the 20 s that it may take to notice silent deaths, or that ran on while its server waited in doubt behind a cut.

| attempt | result |
| --- | --- |
| [A peer's time wins over a saved one](lead-splits-saved-times.md) | Kept. It helps only if a server of the newer line is running |
| [A lone server saves no time](lead-cold-start-takes-latest-floor.md) | Kept. It doesn't help while that server runs |
| [The later of two clocks steps back](lead-cut-splits-clocks.md) | Kept. The two must meet while both are set |
| Save the lead, and resume with it | Rejected on paper. Slow clocks that are set right during an outage look the same, and everything would then go early by their error |

**Fix.** [The lines are numbered](../clocks.md#lines-of-time), and no time on an older one takes a clock forward.

**Cost.** With a lead, a cold start waits for a sync and two pongs more. A server that ran on no longer gives the time to restarted ones that are on a newer line, so their wall clocks must agree.
A pong is 17 bytes longer, and the ledger has a new field. Older releases work beside it, and the rule holds once the last has been upgraded.

**Test.** `TestALockOutlivesTheTimeOfAServerThatRanOnAlone`, `TestAnOlderLineTakesNoRestartedClockForward`, `TestALeadNeverGrows` and `spec/timeline.pml`.
