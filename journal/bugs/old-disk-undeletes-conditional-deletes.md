# An old disk caught up, and brought back objects that updates had deleted

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** A disk went back to before 3,000 conditional deletes (as Redis's `DEL` makes), whose tombstones had since been collected. No peer refused it, either because all had been replaced or because
they had forgiven it (`e233ed40`). It logged that every copy had caught up, and all the objects were back. With plain deletes it was set aside.

**Cause.** [A catch-up](../old-disks.md) takes a floor as high as the members' `Collected` for proof that the disk has had every dropped tombstone. Both were just above the tombstones' times.
But an update's tombstone has the time of the value that it deletes, so a round could raise neither. Likewise the first page of a round could raise the floor all the way, and a catch-up took its source's floor before its tombstones.

**Fix.** The last page of each round takes the floor above any that a member had before, and `Collected` becomes that floor. Members report their floors, and if one was as high, the collector sends one more page.
A catch-up takes a source's floor only when its pull has ended.

**Cost.** Each round's floor travels as one more tombstone, which only older builds store. `Holding` uses a field that it had left empty. A round that an older build leads still has the hole.

**Tests.** `TestNoDiskFromBeforeTheLastPagePassesForWhole`, `TestARoundPassesTheFloorOfEveryMember` and `TestACatchUpTakesNoFloorBeforeItsTombstones`.
