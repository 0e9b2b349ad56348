# An update was applied again after a recovery by a slow clock

**Fixed.** Wrong answer. Found by reading, and shown by the simulator's [seeds with disasters](../disasters.md).

**How it showed.** An add of 10 took a counter from 1 to 11. The survivor had that version, and had missed the proposal with its outcome. Its clock was slow when it became the heir. A retry of the add then made 21.
In seed 8500000012 it was a first attempt, which had waited at the heir. It was never shown on real servers.

**Cause.** An heir refused each update that it had no record of, and whose id was dated before the recovery. It dates the recovery by its own clock, which may have gone back to before the update.

**Fix.** The id's date is no longer the only evidence (`update/recovered.go`). An update with no outcome on record is also refused:

- If it reached its relay before that knew of the recovery. The relay notes the shard's configuration, so this needs no clock. It covers hedges, and attempts that wait.
- If it is a client's retry, and its id is under 12 s after the recovery's date. Clients retry for ten seconds by their own timers, and a server takes an attempt only once its clock has nearly reached the id.

The refusal raises the object's bound on forgotten outcomes. So it holds for every other attempt, as a withdrawal requires.

An earlier fix covers a survivor that has restarted, and runs from the time that it had saved. It marks a date that it has only guessed, and refuses updates until the time is confirmed (`datesRecovery`).

[Two narrower cases](late-first-attempt-repeats-update.md) were left, and are now judged by the attempt's connection.

**What was considered.**

| option | verdict |
| --- | --- |
| Date the recovery after every tag that the heir has | An update's version has the time of its base, and says nothing of its id |
| Date it by the latest clock in the census | It narrows the window. The clock that dated the update may have been lost too |
| Date it by the latest time that the heir has ever had | It can't tell a clock that is slow now from one that was fast then, after which it would refuse updates for as long |
| Date it a whole window ahead | It refuses new updates for that long |
| Refuse retries, and nothing else | Built first. It missed hedges, and attempts that wait |
| Refuse retries only if the heir's time had been in doubt | An heir behind a cut can have had a steady, wrong time for long, and then merge a copy from the other side |

**Cost.** An update between servers has two new fields. For 12 s after any recovery, an update that its client has to retry ends as unknown, unless an earlier attempt is on record.
After a recovery that was dated by a fast clock, that lasts until the date has passed. No update works between a recovery and the first confirmed time.

**Tests.** `TestAnAddCountsOnceThoughTheHeirsClockIsSlow`, `TestAnAddThatWaitsThroughARecoveryCountsOnce` and `TestAnAddCountsOnceThoughTheHeirsTimeWasUnconfirmed`, with four planted bugs. Seed 8500000012 passes. No Spin model has the dates of recoveries.
