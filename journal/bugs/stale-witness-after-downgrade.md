# A witness from before a downgrade vouched for an old disk

**Fixed.** Wrong answer. Found by a tester of the fixes for upgrades.

**How it showed.** A server was put back to a build that keeps no witness, and confirmed a write. Its disk was then restored to the moment of the downgrade, and it was upgraded again, with no reboot in between.
It voted at once. Beside a member that had missed the write, a read gave the old value.

**Cause.** The older build leaves the witness file alone. So the file still matched the restored disk, and still vouched for it.

**Fix.** The older build leaves a vote file in its own format, or removes the file. A witness that is opened beside such a file, or beside none, is emptied (`ranUnwitnessed` in `votefile/open_linux.go`),
and the start catches up like any other first start after such a build. So this build no longer removes a vote file whose server has a witness. It empties it instead.

The first fix looked only at the format. A second tester got past it by stopping the older build with two SIGTERMs, which makes it remove the file.

**A limit that was none.** A build from before vote files would leave no trace outside the disk. But each of those 460 commits reads disks of format 3 at most, and a disk that has a witness is of format 5. The last of them was run on such a disk, and refused it.

**Cost.** An empty file stays beside each witness. A server whose vote file an earlier build or an operator has removed catches up from every member, once.

**Tests.** `TestAWitnessIsVoidOnceAnOlderBuildHasRun`, `TestOnlyAnOlderBuildLeavesAWitnessWithoutAVoteFile`, and `TestAWitnessFromBeforeADowngradeProvesNoDisk` (`-full`), which read the old value without the fix.
