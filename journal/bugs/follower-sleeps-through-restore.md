# A follower that slept through a restore went on in the restored log, and skipped entries

**Fixed.** Wrong answer. `TestAFollowerIsToldOfARestoreThatItSleptThrough` showed it.

A follower tells logs apart by an id that came from the head's `Base`, and a restore put the head back as it was. So the restored log had the old one's id, and gave the numbers since the backup again.
A follower that was subscribed saw the delete. One that was stalled or cut off until the new log had passed its number went on from there, and was told nothing.

The restore now writes its time into the head, and that is part of the id. To give the log a new `Base` would have needed no new field, but a restore that is run again after an interruption must find its entries under the same names.
