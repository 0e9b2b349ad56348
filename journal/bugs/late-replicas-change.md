# An interrupted `replicas 3` undoes a later, confirmed `replicas 5`

**Fixed.** Wrong answer. Found by an outside tester.

**How it shows.** A server dies just after it has written a change to three copies. A change to five is confirmed at another. When the first returns, the cluster goes to three, and drops two copies of everything.

**Cause.** `replication.advance` takes the highest version heard of plus one, and writes to its own disk first. The later change never hears of it, and takes the same version. The higher server id wins the tie.

**Fix.** A change has a quorum sync its version before it writes under it. So any version that is written anywhere is one that a later change hears of. The promise is gossiped with the value, and so outlives the servers that made it.

We first meant to promise by writing the old number again, which needs no new field. That write can be interrupted too: three in a row on one disk outrank the next real change.

**Cost.** One more round trip and sync for each `replicas`. The cluster's record on disk has one more field, which older disks lack.

**Test.** `TestAnInterruptedChangeOfCopiesUndoesNoLaterOne` in the simulator, with a planted bug, and [copies.pml](../../spec/copies.pml).
