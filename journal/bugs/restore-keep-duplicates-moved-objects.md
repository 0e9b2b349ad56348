# `restore --existing keep` undid half of a transaction

**Fixed.** Wrong answer. Found by an outside tester.

**How it showed.** A backup had the only sword in one bag, and a transaction then moved it to another. After the restore both had it.

**Cause.** The restore decided name by name, so it kept the transaction's put and undid its delete. `overwrite` never deletes, and so did the same.

**Fix.** Before it writes anything, a restore compares each place that the cluster has with the backup's (`backup/occupied.go`). It writes a place only if that will then be just as the backup has it.
Otherwise `keep` leaves the place alone and says so, and `overwrite` is refused.

An interrupted restore must still be finished by `keep`. We first thought that this needed a mark on half-written places. It doesn't: such a place has only objects that the backup has too, unchanged.
A place that has had nothing but deletes looks the same, and goes back whole to the backup's state.

`overwrite` could have deleted the other objects. But a restore has always promised to delete nothing, and a refusal can be undone.

**Cost.** One more pass over the backup, and a listing of the space, whose tagged names are kept in memory. After a shard was lost, a place that an application has written since gets nothing back from `keep`.

A later fix [writes each place at one moment](restore-shows-torn-transactions.md), and another [looks beyond a prefix](restore-of-prefix-duplicates-moved-object.md).

**The first fix was broken by a tester of the fixes,** in five ways.

| find | outcome |
| --- | --- |
| It took a snapshot of every place, so one damaged value stopped an `overwrite` that would have mended it | Fixed. Names decide, and `keep` reads values only of a place that lacks some objects and has no new ones |
| Those snapshots timed out on a slow link | Fixed likewise. The reads that are left go through the window |
| `overwrite` skipped an object whose saved copy had expired, and left its newer value | Fixed. That is refused. One that expires during the restore is still written |
| `keep` went through a place that was whole, and undid a move that was made meanwhile | Fixed. Such a place is not written |
| A backup of a `--prefix` undoes a move out of that prefix | Left. Such a backup has only that part of each place, by its user's choice. If the other parts counted as changes, a second prefix could not be restored beside the first |

A second tester then showed that a listing can miss an object that moves, so that its place seems only to lack one. A place that is about to be completed is therefore confirmed by a snapshot. `overwrite` still trusts the listing.

**Tests.** `TestARestoreKeepsAPlaceWhoseNewObjectItsListingMissed`, `TestARestoreMixesNoPlace`, `TestAnOverwriteLeavesNoNewerValueInPlaceOfAnExpiredOne`, `TestARestoreFetchesNoValueOfAPlaceThatLacksNothing`.
