# A stand-in copied deleted values from a disk that had gone back

**Fixed.** A deleted value came back. Found while writing the model of [a late merge](../last-resorts.md).

**How it showed.** In a scripted scene. A disk goes back to before a delete whose tombstone has been collected, and is voted out before it catches up. It drains, and its stand-in's backfill tries it first, as a neighbour.

**Cause.** A backfill trusts the copy that it replaces, since the stand-in's mark blocks tombstone GC. That covers later rounds, and not those that the disk has forgotten. A copy without a seat pulls nothing in its catch-up. It notes `MissedDeletes`, which only a reclaim looked at.

**Fix.** Such a copy answers no pull.

**Test.** `TestAStandInCopiesNoDeletedValueFromAnOldDisk` in the simulator.
