# In a place that was released after a recovery, an outdated proposal hid later versions

**Fixed.** Wrong answer, and a transaction could overwrite the later version. Found by the simulator's [seeds with disasters](../disasters.md). It was never shown on real servers.

**How it showed.** In seed 8000000607 at `567090cb`, the only heir had an account at 22, and a proposal from earlier in which it was 2. The place was held back, and the operator let it go on. A snapshot then showed 2.
That state was whole, and the stored one torn, so the first guess was a mistake of the oracle. But the proposal lasts only until its commits are stored, and later reads come from the copy.

**Cause.** A sequencer and a snapshot both skip the read of a name that is in the proposal, since that has every commit after its base. That holds for the highest proposal of a quorum.
An heir's proposal may be older than its objects, as a copy can miss proposals and yet store their versions. The recovery holds such a place back, but nothing mended it at the release.

**Fix.** A commit from before the shard's latest recovery spares no read, and the later of the two versions counts. That costs one read for each such name, until those commits leave the proposal. A shard that was never recovered works as before.

`TestAnOutdatedProposalHidesNoStoredVersion` has a scene for reads and one for an add, and each fails without its half of the fix.

**What was considered.** Neither of these was built.

| option | verdict |
| --- | --- |
| Compare the proposal with the member's own copy | A stand-in's copy may lack the later version |
| Store the proposal's commits and drop it as the view is forced | Every heir would have to read it in that step, and its outcomes would go too |
