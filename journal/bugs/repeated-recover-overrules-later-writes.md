# The same `recover`, run twice, made rival views, and the first undid later writes

**Fixed** before any release. Lost data. A tester found it in the first form of [the rules of recovery](../eras.md), on real processes.

**How it showed.** The server that is asked has no copy. It is cut off just after its census, forces a view, and is killed. The operator repeats the command elsewhere, and clients write.
When the first server returned, its view was the higher in about half of the runs, and all 100 later writes went to `lost+found/`.

**Cause.** The fix for [a reused version](recover-reuses-version.md) made the leap depend on the process that forced it.

**Fix.** It depends on the first heir's process, which every server names alike. A recovery from a copy of a disk still has another.

**What remains.** If the heir restarts between the two commands too, they are different recoveries, as they are if their heirs differ. To end that, the heir would have to force the view itself. That has not been tried.

**Test.** `TestARepeatedCommandOverrulesNoWriteAfterARecovery`.
