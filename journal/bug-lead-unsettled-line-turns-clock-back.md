# With a lead, a line of time that was never settled can turn the clock back

**Open.** Wrong answer. Found by a tester of the fixes.

**How it shows.** Only in the simulation of the clocks so far. The cluster clock leads the wall clocks. In the fraction of a second in which a cold start settles its [line of time](clocks.md#lines-of-time), one server restarts, begins the next line,
and dies before anybody has heard of it. The others run for ten minutes. When it comes back they give way, and the clock goes back by those ten minutes, or by the lead if that is less.
Objects then expire that much late, and some updates fail meanwhile. Nothing expires early.

A server can also begin a line on readings that are a pong old, just as a survivor gives its peers the time. That makes late only what was dated in that moment.

**Cause.** A server that hears of a newer line can't tell whether a quorum has settled it. It must assume so, or objects could expire early.

**What was considered.** *A running quorum ignores a line that none of it has saved, and takes a higher number.* That is safe only if its readings are all newer than the news of that line. A reading outlives a silent death by up to 20 s,
so the clock would have to stop, ask a quorum again, and carry its time into the new line as Paxos carries a value. That needs new messages, and a mistake would lose data where this bug only keeps it too long. It wasn't built.

**Test.** `TestALineThatWasNeverSettledTurnsNoClockBack`, which is expected to fail.
