# A snapshot that was open across a recovery could show a torn place

**Fixed.** Wrong answer. Found by a tester, from a soak of the simulator. It was not tried on real processes.

**How it showed.** In seed 8500000580, with the changes for speed, a snapshot that had begun before a recovery ended at the moment its server entered the forced view. That state happened to be whole, and failed only the oracle's count of revisions.
A script then made it torn, without those changes. A member misses a transfer, and begins a snapshot. Its probe is answered, and the majority is lost before its reads are. `recover` runs within the call's deadline, which may be a minute.
The place was rightly held back, yet the snapshot succeeded, with accounts that added up to 10 and not 0.

**Cause.** A snapshot starts over when the view changes, and only then looks for a hold. But the register enters the view first. An only heir is a quorum by itself, so its open reads end at once, and the snapshot ended with them.

**Fix.** A snapshot doesn't end while its place is of an earlier era than the register's view. It starts over in the same event, and finds the hold.

**Cost.** One comparison.

**Test.** `TestASnapshotThatIsOpenAcrossARecoveryShowsNoTornPlace` in the simulator, and a planted bug.
