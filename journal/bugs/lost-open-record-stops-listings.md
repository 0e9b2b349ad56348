# A lost record of an update whose ballot was never closed stopped its shard's listings

**Fixed.** Failed calls. Found by the outside review.

**How it showed.** The servers were killed just after an update, before its ballot was closed, and then no member could read that update's record. Further updates of the object failed.
Once its time to live was over, so did its reads, and every listing and backup that came to it, even with every member up. No answer was wrong.

**Cause.** A sequencer can't go past a proposal that it can't read, since that may hold a version which has yet to be stored. So the ballot stayed open, and no sweep could delete the object.
[The rule for a closed ballot](lost-record-stops-listings.md) can't be stretched to this case. The lost update may be a renewal that one absent member has stored,
so with a mere majority, to list the object and to leave it out could each be a wrong answer.

**Fix.** With every member present, the proposal is written off (`core/update/lost.go`). Three things could still bring its version: a member's disk or memory, a former member, and a message that a member sent before it crashed.

- A stuck sequencer asks for a tombstone GC, even if there are no tombstones. Its fence shuts out former members, and all that was sent before it began.
- Every member must say that it ran throughout that GC, has synced the fence, and waits to learn no earlier proposal. It reports its latest version, and the sequencer reads the highest of those.
- The next version's tag leaps by millions. A lost version that [`recover`](../../docs/runbook.md) finds on a former member's disk then can't outrank it, or share its tag.
- No GC ends while members have different unreadable tags, so those with no readable proposal first take the highest. A stress run of the simulator found that.

This also covers a closed ballot whose mark a later, interrupted ballot has overwritten. [A ballot that stayed open by mistake](idle-ballot-never-closed.md) has its own entry.

**Cost.** One handover of the shard to the same members, and one additive field in a promise. An older build never says that it is fenced, so nothing is written off until the upgrade has ended.

**What stays.** The record is replaced only along with a version that leaps, from an update or the object's expiry. Until then an update that changes nothing, such as one whose condition fails, ends as unknown.
To answer it would mean giving the object a new version that nobody wrote. The write-off also waits for whatever holds up a GC: a member that is down and not replaced, or another unreadable value that only some members have.

**Tests.** In the simulator, `TestALostRecordOfAnOpenBallotStopsNoListing` and the scenes of `writeoff_test.go`, which catch five planted bugs. `spec/lostrecord.pml` has four more.
On real processes, with 90 records damaged on three disks just after slow adds, the first adds failed. Some 20 s later every add, read and listing succeeded, with the right totals.
