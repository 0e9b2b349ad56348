# With a lead, servers that restart twice take the later time of one that ran on alone

**Open.** Lost data. Found by a tester of the fixes.

**How it shows.** The cluster clock leads the wall clocks, because those were once ahead. Two servers stop, and the third runs on behind a cut. The two resume from their saved time and grant a lock.
They stop again, the cut heals, and they start. They take the third's time, which is later by their first outage, and whatever they dated meanwhile goes early by as much.

**Cause.** With a lead, the wall clocks don't say how long an outage was, so a cold start begins a new line of time. Nothing says which of two lines is the newer.
By reading, a later *saved* time does the same: one that a survivor saved in the 20 s that it may take to notice silent deaths, or that ran on while its server waited in doubt behind a cut.

| attempt | result |
| --- | --- |
| [A peer's time wins over a saved one](bug-lead-splits-saved-times.md) | Kept. It helps only if a server of the newer line is running |
| [A lone server saves no time](bug-lead-cold-start-takes-latest-floor.md) | Kept. It doesn't help while that server runs |
| [The later of two clocks steps back](bug-lead-cut-splits-clocks.md) | Kept. The two must meet while both are set |
| Save the lead, and resume with it | Rejected on paper. Slow clocks that are set right during an outage look the same, and everything would then go early by their error |
| Number the lines: each cold start takes the next number, and the highest wins | Not tried, and the most promising. The number must be saved before anything is dated, and travel in pongs |

**Test.** `TestALockOutlivesTheTimeOfAServerThatRanOnAlone`, which is expected to fail.
