# Failed starts hid an old disk, and deleted objects came back

**Fixed.** Wrong answer. Found by the outside review.

**How it showed.** A restored disk failed to start 32 times, and then started. Both healthy peers admitted it, and copied 200 deleted objects back from it.

**Cause.** A disk remembers 32 starts, and a peer whose mark was older than all of them raised no objection.

**Fix.** Such a peer compares the counts of commits, less the one that each start adds, so no number of failed starts helps. [The catch-up](../old-disks.md) is a second line: a disk that has missed collected tombstones is set aside before anyone pulls from it.

**Cost.** The ledger is saved once more in each collection of tombstones.

**Tests.** `TestFailedStartsMakeUpForNoLostCommit`, `TestADiskThatMissedDeletesPullsNothing`.
