# A former member that has not been released can't keep a lost shard's last copy

**Fixed.** Lost data, after three members of three are gone. Found by a developer, while fixing [the same for a newcomer](consent-refuses-last-copy.md).

**How it shows.** A server is replaced while it is away, and the shard loses its majority before that server has been released from its old copy. The last member drains, and there is no other server.
The handoff is refused, so the leaver never logs that its data is safe. What was written since the replacement goes when it is killed. Any other server takes the copy at once, also one that is started later.

**Cause.** A server has one copy of a shard, and a former member's may still be needed to end a joint view, or to take a seat back. So it can't become an orphan.

**What was tried.** A newcomer that has consented now pulls from the leaver. That is safe because its copy is from the same view. An older copy may have missed a round of tombstone GC. A pull would give it the leaver's fence and floor,
and a recovery could then take its deleted values for live ones. So the pull was not tried there, nor for a copy that is taking its seat back. A full fix needs a second copy of the shard on that server.

A newcomer's pull also stops at a value that the leaver can't read, where a salvage goes on. That variant has no test.

What [the run with a silent loss](consent-after-silent-loss.md) still lost was [another bug](successor-behind-at-loss.md).

**Fix.** No second copy was needed. The former member's copy becomes an orphan, and the ordinary merge takes its deleted values out. No quorum counts on it: a joint view that needed it has been installed, and it tells anyone who asks.
A newcomer, or a copy that is taking its seat back, makes [a late merge](../last-resorts.md), which goes on past an unreadable value.

**Tests.** `TestAFormerMemberKeepsTheLastCopy`, `TestAFormerMembersOrphanUndeletesNothing` and `TestSalvageWithoutAKeeper` in the simulator; `TestWhatALateMergeTakes`.
