# The chosen side set its disks aside when both rivals had made a space

**Fixed.** The wrong side's values were served. Found by a tester of [the fix before](give-way-drops-values.md), on real processes.

**How it showed.** Each side of two [rival recoveries](../rival-recoveries.md) created a space. After `--give-way`, all three servers of the chosen side set their disks aside.

**Cause.** The two spaces have one number, and the catalogue with the later era wins whole. An era comes from a recovery's random leap, and giving way left it as it was.
The flag might not even name the default space, where the catalogue is: one side can have recovered that alone, while both recovered another.

**Fix.** The choice is put into the order that merges already use.

- A server that gives way in the default space sets the era of its spaces to zero, if they were made after any recovery (`Catalogue.GivingWay`). New eras begin at one. A space that both sides have gets its era back in the next merge.
- A server that follows a recovery tells the ids of its latest spaces in each handshake. If rivals' clash, the flag covers every recovery that only its own side follows, and `status` says what that side will lose.

| option | verdict |
| --- | --- |
| The flag says how many spaces the sides share | The chosen side may go on serving, and make its space after the flag was printed |
| A side that gave way keeps its catalogue to itself until it has swapped it into the object | It needs a further state on the disk, and newcomers would have to inherit that |
| Renumber the loser's spaces, and keep both | The best result, but a shard's number is in every stored record and message. Not built |
| Save the loser's new spaces under another space's `lost+found/` | Tokens are granted by space, so that would show values to the wrong readers |

**Cost.** The side that gives way sets its disks aside, as before. Its new spaces stay on those, and no command reads them there, so the runbook has the operator back them up first.
Its values in the other spaces at issue reach `lost+found/`. A space that has its majority on that side needs a `recover`. In one run by hand, that brought back all 25 of such a space's objects.

**Test.** `TestGivingWayGivesUpTheSpaceThatItsSideHasMade`, on real processes. Each half of the fix has a unit test and a planted bug.

## What is left

In each of these, the disks that lose are set aside and kept.

- If only the side that gave way had made a space, that stays, with an era of zero. It loses to a space of the same number that a third group of servers brings back.
- A clash goes unseen if one side has made over 256 spaces more than the other, or if it arises after the flag was printed. `status` then gives no warning. The choice still holds, since the flag [now covers every recovery](give-way-empties-kept-space.md) that the chosen side lacks.
