# A newcomer that was never chosen can't keep a lost shard's last copy

**Open.** Lost data, after three members of three are gone. Found by a developer, while fixing [another bug](bug-invitations-stop-handoff.md).

**How it shows.** A shard loses its majority in the few round trips between a newcomer's consent and its choice, or [falls silent just before the consent](bug-consent-after-silent-loss.md). The last member drains, and there is no other server. The handoff is refused, so the leaver never logs that its data is safe, and that goes when it is killed.
Any other server takes the copy at once, also one that is started later.

**Cause.** A server has one copy of a shard. After its consent that may have a vote, since the members may only be cut off, and may have chosen it. So it can't become an orphan. The same goes for a former member's copy that has not been released.

**What was considered, and not built.** The consent can't be withdrawn without a quorum. A serving member's copy could be merged into the newcomer's as it is, much like a warm-up. But a cut would then put salvaged values into a copy that votes, with no operator's word,
and that copy is dropped when the view changes, with no proof that the shard works. A full fix needs a second copy of the shard on that server.

**Test.** `TestAStandInThatWasNeverChosenKeepsTheLastCopy` in the simulator.
