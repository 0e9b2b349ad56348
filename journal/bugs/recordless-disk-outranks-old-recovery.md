# A disk with no record undoes later writes, if an earlier release gave it up

**Open.** Lost data. Found by a tester of the fixes, as what is left of [a given-up write's return](recordless-disk-serves-given-up-write.md).

**How it shows.** On real servers. `a7246072` gave two servers up, and they took puts behind a cut. After the upgrade, one's disk lost its first log file and its checkpoints, and ran during a second `recover`.
Its puts replaced a put and an add that the whole survivor had, and neither was saved under `lost+found/`. A scripted merge shows the put's loss after a recovery by `f84ebdee` too.

**Cause.** `a7246072` recorded no recovery, and the damaged disk's age is unknown, so the two copies count as equal and the higher tag wins. After a recovery by `f84ebdee`, a tag is judged by its time.

**What is left to try.** A put with no bump should not displace one that has the bump of the shard's era, and whatever it displaces should be saved. That was not tried.
An update's own tag is not enough to go by: the earlier release may have made it, and then a later put with no bump.

**Test.** `TestADiskThatAnEarlierReleaseGaveUpUndoesNoLaterWrite`, which is expected to fail.
