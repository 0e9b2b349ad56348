# A witness from before a downgrade vouched for an old disk

**Fixed.** Wrong answer. Found by a tester of the fixes for upgrades.

**How it showed.** A server was put back to a build that keeps no witness, and confirmed a write. Its disk was then restored to the moment of the downgrade, and it was upgraded again, with no reboot in between.
It voted at once. Beside a member that had missed the write, a read gave the old value.

**Cause.** The older build leaves the witness file alone. So the file still matched the restored disk, and still vouched for it.

**Fix.** The older build does leave a vote file, in its own format. A witness that is opened beside one is emptied (`ranUnwitnessed` in `votefile/open_linux.go`), and the start catches up like any other first start after such a build.

**Limit.** That file is the only trace of the older build outside the disk. A build from before vote files leaves none, and servers that share a runtime folder remove each other's vote files after 30 s.
In those cases, delete the witness when you downgrade.

**Cost.** One more small read at each start.

**Tests.** `TestAWitnessIsVoidOnceAnOlderBuildHasRun`, and `TestAWitnessFromBeforeADowngradeProvesNoDisk` (`-full`), which read the old value without the fix.
