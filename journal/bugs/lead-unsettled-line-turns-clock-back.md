# With a lead, a line of time that was never settled can turn the clock back

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it shows.** Only in the simulation of the clocks so far. The cluster clock leads the wall clocks. In the fraction of a second in which a cold start settles its [line of time](../clocks.md#lines-of-time), one server restarts, begins the next line,
and dies before anybody has heard of it. The others run for ten minutes. When it comes back the clock can go back by those ten minutes, or by the lead if that is less.
Objects then expire that much late, and some updates fail meanwhile. Nothing expires early.

**Cause.** A server that hears of a newer line can't tell whether a quorum has settled it. It must assume so, or objects could expire early.

**What was fixed.** The others keep their time if they are a quorum without that server (`internal/mesh/clockstray.go`). A running clock puts its own time forward for the stray line, as a rival, and a quorum settles that.
An unset clock does without the stray line's readings for 4 s, which is safe because they might have been lost. The stray server waits as long before it begins the next line.
`spec/timeline.pml` allows such rivals, and shows that they must come from the line just before.

**Cost.** With a lead, a doubt of a sync and two pongs when that server returns, as before. A cold start in which a server restarts can take 4 s longer.

**What stayed open.** If no quorum forms without that server within those 4 s, the next line begins from the earliest time, which is the stray one. A server that isn't heard may have settled it, and dated objects by it.

**What was considered for that.** *A server that has been on a settled line never vouches for a stray one.* Then hearing of such a server would prove the stray line dead. But a number would have to say whether its line came
from a settled one, which changes the order of lines that older releases rely on. *Settle a second line after every cold start,* to outbid any stray one. That has the same fraction of a second in it.

**Test.** `TestALineThatWasNeverSettledTurnsNoClockBack` and `TestAQuorumKeepsItsTimeBesideAStrayLine` for what was fixed. `TestAStrayLineThatAQuorumNeedsTurnsNoClockBack` showed it.

**Fixed at last** by [claims](../clock-claims.md). There are no lines. The returning server's claim counts its outage, so it has no earlier time to bring. The last test is an ordinary one, as `TestAReturningServerThatAQuorumNeedsTurnsNoClockBack`.
