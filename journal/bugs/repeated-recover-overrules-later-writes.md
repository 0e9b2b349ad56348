# The same `recover`, run twice, made rival views, and the first undid later writes

**Fixed** before any release. Lost data. A tester found it in the first form of [the rules of recovery](../eras.md), on real processes.

**How it showed.** The server that is asked has no copy. It is cut off just after its census, forces a view, and is killed. The operator repeats the command elsewhere, and clients write.
When the first server returned, its view was the higher in about half of the runs, and all 100 later writes went to `lost+found/`.

**Cause.** The fix for [a reused version](recover-reuses-version.md) made the leap depend on the process that forced it.

**Fix.** The first heir draws a nonce, and keeps it on disk for as long as its view lasts. Every server that is asked gets it from there. A copy of the disk from before has none, and draws another.

**A first try** used the number that names the heir's process. It failed if the heir restarted between the two commands too.

**Cost.** A round trip and a sync for each shard, if there is nothing to merge.

**Test.** `TestARepeatedCommandOverrulesNoWriteAfterARecovery`.

The finder's script cut off the fix's new request, and so gave no verdict. A tester who didn't write the fix mended it. Two runs of five then gave a verdict, and both passed. Nobody has seen the mended script fail.
