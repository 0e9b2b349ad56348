# `recover` leaves out a live object that it can't tell from a deleted one

**Open.** Lost data: the value is saved, and the operator is told. Left by [an earlier fix](recover-undeletes-just-updated.md).

**How it shows.** An update creates an object, and the member that will survive misses it. Only an old or damaged disk still has it. After `recover` it is under `lost+found/in-doubt/`, and not under its name. `TestARecoveryNamesWhatIsInDoubt` shows that on real processes.

**Cause.** A create takes the time of the tombstone that it follows, so it can lie under the whole copy's `Collected`, just as a deleted object does. The records that tell them apart are lost, or too old.

**Options.** Neither was built, and neither helps with a version that is stored already.

- Store each version's configuration. That is a new field on the disk.
- Have a create take a time above the floor. It would then pass over a put between the tombstone and the floor that a minority holds, so tombstone GC would need a further step first. That changes the order of plain writes and updates in every shard, to spare an operator one command after a disaster.

**Test.** `TestAMergeServesALiveObjectWhoseDiskHasLostItsRecord`.
