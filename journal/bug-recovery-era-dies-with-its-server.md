# With a lead, a recovery whose server stops at once leaves the lost servers' time in force

**Open.** Lost data. Found while fixing [another](bug-earlier-recovery-takes-clock-forward.md).

**How it shows.** Only in the simulation of the clocks so far. The cluster clock leads the wall clocks. The server that runs `recover` stops when the other survivors have the forced views, but have not yet read its clock.
They resume from their saved time. If a server that was given up is then started, against the advice of `recover`, and has a later time on a line that is as new, the clock steps forward to that. Objects expire early by as much.

**Cause.** The views and the recovery's era travel apart: the views in the node's messages, and the era in the next pong. So one can outlive the other. It is the same if a server that was given up
saves the era and stops before it has the views, if such servers are a quorum of their old views. And a server whose time is disputed keeps the era in memory until that ends.

**What was tried.** The era is now saved with the views, and `recover` waits up to 2 s until a majority of every shard has it. That leaves the time until the command answers.

**What was considered.**

| option | why not |
| --- | --- |
| spread the era first, and force the views afterwards | If the recovery is then abandoned and the lost servers return, the era overrules the time of a true majority |
| every server that sees most of its views leap begins an era | The servers that were given up see that too, and could begin one with their own time. A restart between the views and the era still loses it |
| put the era in the forced configuration | It would close the gap, and is the fix to try next. It changes the format of views, and older releases would drop the field |

**Test.** `TestARecoveryWhoseServerStopsAtOnceTakesNoClockForward` is expected to fail.
