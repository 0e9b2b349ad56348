# The `init` that `status` advised deleted the last copy of the data

**Fixed.** Lost data. Found by the outside review.

**How it showed.** Two of three machines were lost, and the third set its disk aside. `recover` found nothing to do, and `status` advised `init`. A minute later the server deleted that disk, as the new cluster had all its copies.

**Cause.** The new server forgot its disk's cluster, and judged the disk by whichever cluster it was now in.

**Fix.** A server that finds no running cluster for 10 s, or is asked to found one, learns of its former cluster from the set-aside disk, as a newcomer. So `init` is refused, `status` names the lost shards, and `recover` reads the disk.
A disk that doesn't say its cluster still blocks `init`. Another cluster's disk is [never deleted](../last-copies.md).

**Cost.** To start afresh, or to end the drain of a server with another cluster's disk, an operator must move `set-aside` away.

**Test.** `TestAClusterIsRecoveredFromItsLastSetAsideDisk` and `TestAnotherClustersSetAsideDiskIsKept`, in `test/faults`.
