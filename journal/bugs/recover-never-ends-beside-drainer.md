# Beside a draining survivor, a `recover` of over a minute never ended

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** The last member of each shard was draining, with 200 MB on a link of 20 Mbit/s. `recover` was still running after 150 s, when the survivor's notice ran out, and half of 2,000 objects were gone.

**Cause.** [The fix that merges a drainer's copy](recover-drops-orphan-of-drainer.md). A server gives a call a minute, so a long recovery is a series of calls. Each began that merge again, since a member's copy has no sum to name it by.
The drainer's own handoff gave way to the merge all the while.

**Fix.** A call that follows another within seconds keeps its merges of members' copies (`resumeRecovery`). That alone was too slow, since on that link each page was asked for twice.
So a merge now waits longer for a page, by as long as the last one took.

**Cost.** A page that is lost is asked for again up to 4 s later.

[Two more causes](recover-never-ends-beside-handoff.md) were found later, and [one of lost data](recover-still-starves-handoff.md).

**Tests.** `TestTheNextCallOfALongRecoveryResumesAMembersMerge` and `TestAMergeOnASlowLinkAsksForEachPageOnce`.
