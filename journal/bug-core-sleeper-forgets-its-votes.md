# A member that restarts two handovers late can't vouch for its votes

**Open.** Failed calls. Found by a tester of the core.

**How it shows.** In a simulation, all three members of a shard are killed within three seconds, and each is voted out before it is back. In 4 runs of 4,000 a write then ends as unknown,
although [restarts are promised to fail none](../docs/promises.md#5-a-death-fails-no-operation). No answer is wrong.

**Cause.** A copy that skips a configuration doesn't know who left meanwhile, so its vote log disowns all that it has seen (`ViewChanged` in `core/votelog/departure.go`). A retry counts it as missing. With a second such member the retry can't decide.

**Tried.** [Such a member now hands on its log](bug-core-vote-log-handed-on-once.md), which is enough for the writes that began after it stopped. Before that, about one run in a hundred failed.

**To try.** A copy that the jump removes might hand on its log as it stood before the jump. Each departure that it missed is known to a majority of the next configuration, which should be enough.
A mistake here would give one write two tags, so it needs a model first. The copy must still forget if it takes its seat back.

**Test.** `TestAMemberThatSleptThroughTwoHandoversVouchesForItsVotes`, which is expected to fail.
