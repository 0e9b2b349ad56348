# A lost proposal could not be written off beside a member that was behind

**Fixed.** Hang. Found by a soak of the simulator, in seed 9100032727 at `51ebd7421`.

**How it showed.** In a space with transactions that survives a region, one member misses some commits to a place. The other two then can't read the last proposal. Nobody reboots.
The place served nothing, and its `put-back` ended unknown each time: for 20 minutes in the simulator, and for the minute that was watched on real servers, in 3 runs of 3. With no member behind it took 7 s.

**Cause.** A circle of waits. A write-off needs a tombstone GC, and that needs the member that is behind to take the proposal's tag alone. It does so only if a source can read nothing of a fetch.
But it fetched the proposal with the versions that it had missed, which were readable. And it [takes those only once it has read a quorum's proposal](../whole-places.md), which it never could. So it dropped each answer, and fetched the same again.

**Fix.** If an answer has such versions and leaves their proposal out, the puller fetches the proposal by itself, and then the versions again (`fetchFirst`). On real servers the place was then back within 30 s, in 3 runs of 3.

**A wrong guess.** The first fix looked whether the entry that was left out is marked as damaged. It passed in the simulator, but the wire doesn't carry that mark.

**Cost.** In that case the versions are sent twice. No message or format changes, and no Spin model was changed.

**Test.** `TestALostProposalIsWrittenOffBesideAMemberThatIsBehind`, with a planted bug.
