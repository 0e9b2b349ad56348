# A repeated `recover` gave out one version for two values

**Fixed.** Wrong answer. Found by an outside tester, on real processes.

**How it showed.** A survivor's disk is copied, recovered, used and lost. After a recovery from the copy, 15 had the version that 110 had had. A cached read was confirmed, and a swap succeeded.

**Cause.** Updates number their versions by the recovery's leap, which depended only on the old view and the heirs.

**Fix.** The leap also depends on a random number that the first heir draws. [The asked server's would not do](repeated-recover-overrules-later-writes.md). Nothing survives that knows of the first recovery, so only chance can keep them apart. They collide once in 65,536 times. They [always did](copied-heir-reuses-versions.md) if the disk was copied between an interrupted `recover` and its repeat.

**Test.** `TestNoVersionIsUsedAgainAfterARecoveryFromACopyOfADisk`.
