# An old disk with the floor of a failed round passes if it is started twice

**Open.** Wrong answer. Found by a tester of the fixes.

**How it shows.** A disk goes back to [a moment when its floor alone was high](bug-old-disk-has-floor-of-failed-round.md), and no ledger refuses it. Since then the others have collected a tombstone without it, and its server has joined again.
It starts, saves two views that name it, and is started again before every member has answered its catch-up. It then catches up, and votes with the deleted value. Without the second start it is set aside.

**Cause.** `missedRound` in `reconfig/catchup.go` judges the disk by its view and its `LastMember` as this start found them (`atStart`). But a muted copy saves each view that it learns, and `Learn` moves `LastMember` on.
So the next start takes hearsay for the disk's own past. By reading, it is also enough to have saved the view in which the round began.

**Attempts.** No fix has been tried yet.

**Design of a fix.** Save `atStart`, so that several starts are judged as one long one.

1. Give `reconfig.Record` a field `Muted`, with the two numbers of `atStart`. It is zero if there is no such note, as in the record of an older build (`wire/records.go`).
2. `Learn` sets it from `atStart` if the copy is muted and has a `Since`, in the record that it saves anyway. So no learnt view is on the disk without it.
3. `NewShard` takes `atStart` from that field if it is set.
4. `Wake` clears it, and saves the record. That needs no sync of its own. Changes apply in order, and a round needs a synced answer from this copy, so no disk has both the note and a part in a later round.
5. Add to `spec/undelete.pml` steps in which the old disk learns a view or restarts, and plant the old rule.

A sound disk gets the verdict that it would have had without the restart.
By reading, `noteMissedDeletes` has a like gap: a copy that catches up without a seat is judged by its floor alone. It should apply the test of the fence too, before `Wake` clears the note. No test shows that.

**Test.** `TestAnOldDiskIsSetAsideThoughItStartsTwice` in the simulator, an expected failure. It stops at the copy that votes. A read that was added by hand returned the deleted version.
