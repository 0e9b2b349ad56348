# For a minute after a cut had healed, a death in that region got no stand-in

**Fixed.** Failed calls. Found by an outside tester.

**How it showed.** A region was cut off for 20 s. One of its servers died 25 s after the heal, and another elsewhere 4 s later. Half of the gets then failed.

**Cause.** A cut heals unevenly, so nobody was voted out of a region for four times as long as it had been dark. That is meant for servers that have yet to come back, but covered those that had.
The time between two spells of darkness also counted as dark.

**Fix.** The hold ends for each server once it has been heard since the darkness (`Detector.BehindCut`), as a member and as a candidate. Only darkness lengthens it.
We ask for one message and not for a steady run: a conviction still needs a majority of the shard, and a wrong one costs only copying.

**Limit.** A tester of the fixes showed that a server which dies *during* the cut is still waited for, for up to a minute, unless the plan replaces it first. It can't be told from one whose links have yet to heal. `status` counts its shards as exposed meanwhile.

**Tests.** `TestStandInsReplaceAServerThatDiesAfterItsCutHasHealed`, with a planted bug, and `TestOnlyDarknessLengthensAHold`.
