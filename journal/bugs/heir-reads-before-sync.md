# An heir's first reads missed the values that it had just placed

**Fixed.** Wrong answer, and an update could then overwrite the value. Found by the simulator's [seeds with disasters](../disasters.md). It was never shown on real servers.

**How it showed.** In seed 8000000761, at a commit just before `380ba9f8`, no call explained a commit. An account had -1491 on the only heir's disk, and a transfer of 1302 made it 1302.
The first guess was that the oracle had a wrong picture of a torn place. Its picture was right.

**Cause.** As it enters a forced view, an heir puts two kinds of saved value back under their names: [those from before an earlier recovery](../../internal/core/reconfig/fallback.go), and [those that a late merge had to refuse](../../internal/core/reconfig/deferred.go).
It then serves at once. But a copy votes with what it has synced, since a query may miss a write that is under way. So until the next sync a read found the name absent, or at its older version, and an update could build on that.

The window is one sync long, but calls that have waited through the outage all fall into it. A place's sequencer reads each name only once. In the seed it took the account for absent while the place was held back, and used that 0.7 s later.

**Fix.** From the moment that it inherits until that is synced, a copy's own vote is its latest version (`Replica.Inherit`). A query then waits for that version, as for any that a quorum doesn't hold yet.

`TestAnHeirsFirstReadFindsWhatItHasPlaced` shows the refused value, and `TestAReadAsTheViewIsForcedFindsWhatFillsAGap` the earlier one. Both fail without the fix. With only the fix added, the seed reaches the same recovery, and passes.

**What was considered.**

| option | verdict |
| --- | --- |
| Start no sequencer in a place that is held back | It mends the seed, and leaves plain objects and single reads as they were |
| Count a second name as synced, since its bytes are | It misses the deletes that an heir places, and tells peers of what may not be durable |
| Mute the heir until the sync | Not built. Calls that wait would have to be turned away, or queued anew |

**Why it was missed.** The scenes read a second after the recovery. The first scene for this bug passed without the fix too, because its heir had rebooted, and served nothing before that sync.
For a plain object, the oracle takes a value that fills a gap for a write in doubt, which may take effect at any time. Only a place's commits are judged exactly.
