# Snapshots show parts of transactions during a restore

**Open.** Wrong answer. Found by an outside tester.

**How it showed.** Every transaction had put credits with their debits, 6,000 objects in one place. During the restore, 6 of about 60 snapshots had sides without their other.

**Cause.** A restore puts each object by itself, into a space that already serves. One that is interrupted leaves places in part until it is run again.

**No fix has been tried.** One transaction could write a place of up to 128 objects and 256 KB. A larger place must stay closed until its last object is there, and servers have no such state.

**Test.** `TestNoSnapshotShowsPartOfARestoredTransaction`, which is expected to fail.
