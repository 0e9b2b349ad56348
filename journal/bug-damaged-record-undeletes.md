# A damaged record of an update in a rescued copy brings deleted objects back

**Open.** Wrong answer, after a majority is lost. Found by a developer, in what [an earlier fix](bug-damaged-value-undeletes.md) left.

**How it shows.** In unit tests of the merge. Objects are deleted, and their tombstones collected. The shard then loses its majority, and its last member drains. It can't read one record of an unrelated update, such as a proposal or a page of outcomes.
Another server has a set-aside disk from before the deletes. After `recover`, the deleted objects can be read again. The same follows if the damage is in a write that the member is retracting.

With real processes it has not been shown on its own. A flipped bit in one page of outcomes brought nothing back in six runs. No damage was logged in those, so the page was probably out of use by then.
Three flipped bits, one in each segment's first page of outcomes, brought all of 5,000 deleted objects back in two runs of two. But the member then logged at least 64 damaged values, and had to catch up, so its copy may have been partial for that reason too.

**Cause.** The target keeps no tag of an internal object without its value (`keepUnread`), and a tag that is being retracted must not spread. So `loadPage` in `internal/core/rescue/merge.go` sends such a page without its fence.
The orphan then has none, and takes in all that the old disk has.

**Why it is not fixed.** No fix has been tried. A fence says that every name which a copy lacks was deleted, and this copy lacks one that wasn't. With the fence, a merge could drop the last readable version of that name.
The orphan would have to keep the fence together with a durable list of its exceptions, and hand both on.

**Tests.** `TestADamagedRecordOfAnUpdateUndeletesNothing` and `TestAWriteThatIsBeingRetractedUndeletesNothing`, in `internal/core/rescue`, are expected to fail.
