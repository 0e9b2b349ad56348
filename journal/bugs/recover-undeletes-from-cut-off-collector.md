# `recover` brought back released locks from a replaced member that was cut off

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** A member was cut off and replaced, and its clients went on asking it for 1,200 locks. The others released those, and collected the tombstones. Two of them were lost, and the cut healed.
After `recover`, every lock had its old holder again, though the survivor knew of the deletes. Nothing was named as in doubt.

**Cause.** [The merge](recover-undeletes-just-updated.md) took a high floor and a recent ballot for proof of a create that the whole copy had missed. A server that is cut off makes both by itself.
Each request leaves a promise to itself, which is a tombstone. If it is the shard's collector, it then begins rounds that fail, but raise its own floor.

**Fix.** Only a recent proposal shows that the object is live, since no ballot has one without a quorum's promises. [The whole copy's promises](recover-doubts-contended-object.md) already counted for nothing.

**Cost.** With only a promise, the object is in doubt: it is left out, saved and named. So those 1,200 locks are listed for the operator, though all were released. So is a live object whose holder has the value but missed its proposal.

**Test.** `TestABarePromiseIsNoSignOfACreation`.
