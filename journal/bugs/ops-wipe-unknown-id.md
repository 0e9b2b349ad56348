# `status` cleared for wiping any id that it had never heard of

**Fixed.** Lost data. Found by the outside review.

**How it showed.** Asked of the wrong cluster, or with one wrong digit, `status ID` exited 0 for disks with the only copies.

**Cause.** Any well-formed id that no shard named passed for a former member's.

**Fix.** [The disk must be this cluster's](../last-copies.md). Each server remembers the last 256 members that it saw leave. `status PATH` reads the id and the cluster from the data folder, for when none does.

**Cost.** Once every server that saw it has restarted or gone, a disk can be cleared only by its path.

**Test.** `TestOnlyItsOwnClusterClearsADiskForWiping`, in `test/faults`. `TestWipe` required the old answer: see [the changes to tests](../test-changes.md).
