# In a place that was recovered, an outdated proposal brought a deleted object back

**Fixed.** Wrong answer. Found by seed 8000000134 at `6848b4c7`, which makes no offer: an unrelated change had dealt the seeds afresh. It was never shown on real servers.

**How it showed.** The only heir held an object's tombstone, and a proposal from earlier in which the object was alive. The recovery held the place back, and the tombstone was collected.
After the release, the next ballot adopted that proposal and stored its commits. So the object was back, though the heir had had its delete. A read before the collection would have shown it deleted.

**Cause.** A place's tombstones are not held, since a delete is itself in the sequence and no later proposal has an older version. An heir's proposal breaks that, as [it may be older than its objects](outdated-proposal-hides-versions.md).
That fix let the later of the two versions count, and overlooked that one of them can be collected.

**Fix** (`update/recovered.go`). A tombstone from before the shard's latest recovery stays while its place has a proposal with commits, until the member has learned of a base that is past it.
Without that last clause a busy place would keep such tombstones for ever. A shard that was never recovered works as before.

**Test.** `TestAnOutdatedProposalBringsNoDeletedObjectBack`, which also requires that the tombstone goes in the end. The bug is planted.
