# An interrupted `replicas 3` undoes a later, confirmed `replicas 5`

**Open.** Wrong answer. Found by an outside tester.

**How it shows.** A server dies just after it has written a change to three copies. A change to five is confirmed at another. When the first returns, the cluster goes to three, and drops two copies of everything.

**Cause.** `replication.advance` takes the highest version heard of plus one, and writes to its own disk first. The later change never hears of it, and takes the same version. The higher server id wins the tie.

**Known fix.** Have the query leave a promise on a quorum's disks, so that any later change takes a higher version. Or agree on the number as on the catalogue.

**Test.** `TestAnInterruptedChangeOfCopiesUndoesNoLaterOne`, in the simulator.
