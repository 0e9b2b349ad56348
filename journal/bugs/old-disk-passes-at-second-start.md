# An old disk with the floor of a failed round passed if it was started twice

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** A disk went back to [a moment when its floor alone was high](old-disk-has-floor-of-failed-round.md), and no ledger refused it. Since then the others had collected a tombstone without it, and its server had joined again.
It started, saved two views that named it, and was started again before every member had answered its catch-up. It then caught up, and voted with the deleted value.

**Cause.** `missedRound` in `reconfig/catchup.go` judged the disk by its view and its `LastMember` as this start found them. But a muted copy saves each view that it learns, and that moves `LastMember` on.
So the next start took hearsay for the disk's own past. Unit tests then showed three more ways through:

- The disk had saved the view in which the round began, before or after it went back. That counted as having been in the round, though the view didn't name it.
- The copy had no seat when it caught up, and was then judged by its floor alone. A consent that it had forgotten could give it one.
- Such a copy could also take its seat back from a stand-in, on the strength of a `LastMember` that was hearsay.

**Fix.** A muted copy saves what it knew at its first start (`Record.Past`) with each view that it learns, so several starts are judged as one. Only a configuration that named it counts.
A copy without a seat meets the same test. If it fails, it is marked as having missed deletes, and its `LastMember` goes back to what it knew itself.

`Wake` clears the note. That needs no sync of its own: a round needs a synced answer from this copy, so no disk has both the note and a part in a later round.

**Cost.** Two more fields in a shard's record, which older builds ignore, and one more write of it if the view changed while the copy was muted.

**Tests.** The simulator's `TestAnOldDiskIsSetAsideThoughItStartsTwice`, with a planted bug, the three tests of `reconfig/past_test.go`, and `spec/undelete.pml`.
