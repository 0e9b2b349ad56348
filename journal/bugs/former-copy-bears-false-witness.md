# An old disk without a seat could have an acknowledged write retracted

**Fixed.** Lost data. Found by its developer, by reasoning.

**How it showed.** In a scene of the simulator. Two members acknowledge a write. One is damaged, and the other is replaced while it is down, so the tag travels alone. That one returns with its disk of a moment before. It says that it never had the write, and the members go back to the older value.

**Cause.** A copy without a seat pulls nothing in its catch-up, and was still believed in a poll.

**Fix.** Such a catch-up notes durably up to which configuration the copy is in doubt (`Record.DoubtedThrough`), and it bears no witness of those. Its version is still saved. If no poll can then succeed, the members keep the tag for good, so that `put-back` works.

**Cost.** A replaced member that has rebooted can no longer show that a damaged write never finished. The object then refuses reads until it is written or put back.

**Test.** `TestAnOldDiskWithoutASeatUndoesNoDisplacement`, in the simulator, with a planted bug.
