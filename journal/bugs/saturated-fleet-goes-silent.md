# Sixty servers on four saturated cores stopped hearing each other after a death

**Fixed.** Failed calls. Found by [a long fault test](../runs/sixty-servers.md#an-hour-of-deaths-on-four-cores), in both of its runs.

**How it showed.** After 5 and 49 minutes, every server was silent to some peer, and none recovered. Twenty seconds on one core brought the same state about in four runs of four.

**Cause.** Late heartbeats made each server search for stand-ins again and again, which made its own heartbeats later. We had guessed at repair and retries, and it needs neither.

**Fix.** The search is [bounded](../spells-without-cpu.md). The same spell now ends within 4 s of the cores' return. The hour has not been run again.

**Cost.** A verdict comes up to 2 ms later, and several deaths at once are searched for only after their verdicts.

**Tests.** The budgets in `sim/work.go`, with the scenes `TestReviews…`. On real servers, `TestAFleetRecoversFromASpellWithoutCPU`, which needs `-starved`.
