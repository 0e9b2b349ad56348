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

**Test.** `TestAnAddCountsOnceThoughTheHeirsClockIsSlow`, which is expected to fail.
