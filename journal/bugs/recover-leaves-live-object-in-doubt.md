# `recover` leaves out a live object that it can't tell from a deleted one

**A condition,** and no longer a known issue. The value is saved, and the operator is told. Left by [an earlier fix](recover-undeletes-just-updated.md).

**How it shows.** An update creates an object, and the member that will survive misses it. Only an old or damaged disk still has it. After `recover` it is under `lost+found/in-doubt/`, and not under its name. `TestARecoveryNamesWhatIsInDoubt` shows that on real processes.

**Cause.** A create takes the time of the tombstone that it follows, so it can lie under the whole copy's `Collected`, just as a deleted object does. The records that tell them apart are lost, or too old.

**Tried.** Each was built as a change of a few lines. None was kept, or ran on real servers.

| attempt | what it showed |
| --- | --- |
| A create takes the time of the floor, if its tombstone is under that | A wrong answer with no disaster. Seed 144, in the first 158, created an object that existed |
| It takes the time of `Collected`, as it does where there is no record. That would only narrow the doubt | The first 1,500 seeds passed. Seed 10880 then created an object that existed |
| The merge trusts a recent proposal on a disk that has lost its record | The test below passes. But a disk has the same bytes if its object was deleted, a failed update named it, and the commits between were lost. So it would undelete, and `TestAMergeReportsAnObjectWhoseDiskHasLostItsRecords` fails |

The seeds' traces were not read. By reading, the first two pass over a version that lies between the tombstone and the new time.

**What is left.** For a version that is stored already, [no rule can tell the two disks apart](recover-undeletes-just-updated.md) once the proposal has been retired. Until then the proposal has the version, which a merge could use.
Later versions could carry the configuration that made them. An update's tag has no room for that, since it must lie just above its base, and its count takes the rest. So it is a new field on the disk and in every message with a version, which was not built.

**The verdict.** To serve the object would undelete others, so it stays saved and named. That keeps the promise "served, or saved".
A tester who had not written the argument checked it against the code, by reading, and found that it holds, with these corrections:

- It proves no fix for disks that are already written. A field in each version would fix later ones, and the version in a proposal a few more. Neither is worth its risk, but neither is impossible.
- The disk need not be damaged. A sound copy that is behind the fence, and has only a promise, is doubted too.
- "Named" means the first 20 in each space, and then a `list` command.
- To keep the tag alone instead would fail reads of thousands of released locks.
- A plain `get | put` is no way back. It drops the expiry, so that a lock is held for ever, and overwrites an object that was created since.

**What users get.** `recover` and `forget` print a `theseus copy-back` for each value. It keeps the time to live that is left, and writes only if the object is absent, or at a version that the operator gives.
`put-back` was not extended: it acts only on an unreadable version, in the server, and this needs only a client's calls.

**Tests.** `TestAMergeSavesALiveObjectWhoseDiskHasLostItsRecord` asserts the saved value. `TestARecoveryNamesWhatIsInDoubt` runs the printed command, and `TestACopyBackKeepsTheExpiryAndOverwritesNothingUnasked` tests its rules.
