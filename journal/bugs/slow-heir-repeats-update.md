# An update is applied again after a recovery by a slow clock

**Open.** Wrong answer. Found by reading, and shown by the simulator's [seeds with disasters](../disasters.md).

**How it showed.** An add of 10 took a counter from 1 to 11. The survivor had that version, and had missed the proposal with its outcome. Its clock was a minute slow when it became the heir. A retry of the add then made 21. It has not been tried on real servers.

**Cause.** An heir refuses each update that it has no record of, and whose id is dated before the recovery. It dates the recovery by its own clock. So that must be slow by more than the time from the update to the recovery, and the client must still be retrying.

**What was fixed.** A survivor that has restarted runs from the time that it had saved, so it is slow with no clock wrong. An heir now marks a date that it has only guessed. Updates are refused until the time is confirmed, and that dates the recovery (`datesRecovery`).
`TestAnAddCountsOnceThoughTheHeirsTimeWasUnconfirmed` shows it, with a planted bug. The cost is that no update works between a recovery and the first confirmed time.

What is left needs a confirmed time that has gone back to before the update.

**What was considered.**

| option | verdict |
| --- | --- |
| Date the recovery after every tag that the heir has | An update's version has the time of its base, and says nothing of its id |
| Date it by the latest clock in the census | It narrows the window. The clock that dated the update may have been lost too |
| Date it by the latest time that the heir has ever had | It can't tell a clock that is slow now from one that was fast then, after which it would refuse updates for as long |
| Date it a whole window ahead | It refuses new updates for that long, and any window is too short for some clock |
| Let each retry say that it is one, or name the era of its first attempt | It needs no clock. It changes the protocol and all three clients, and was not built |

**How much time it needs.** Clients stop retrying ten seconds after their first attempt, by their own timers, and a server refuses an attempt until its clock has reached the id's time.
So the loss, `recover` and the confirmed time must all come within those ten seconds, and the clock can be at most that far before the update. The test's scene goes past both guards: its retry comes after 16 s, and straight to the node.

**Tried.** A retry already says that it is one. The relay passed that on, and for ten seconds after a recovery the sequencer refused each retry of which it had no record.
In the simulator that ended the repeat with the heir's clock 16 to 25 s slow, which is up to ten seconds before the update, and 300 seeds of disasters passed. At 28 s and more it still showed.

It was not kept, and never ran on real servers. It misses a first attempt that arrives late, and a relay's own hedges. And after every recovery, with every clock right, an update whose first attempt was lost would end as unknown.
What is left to try is that rule for only the recoveries whose time was in doubt. That needs a new bit in the horizon, and one in the update.

**Test.** `TestAnAddCountsOnceThoughTheHeirsClockIsSlow`, which is expected to fail.
