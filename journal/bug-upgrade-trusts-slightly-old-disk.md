# An upgrade takes a disk of a moment before for proven

**Open.** Wrong answer. Found by a tester of the core.

**How it shows.** As in [the larger bug](bug-upgrade-proves-old-disk.md), but the disk has lost only its last 4 s, or only updates and votes on handovers. Its machine must not have rebooted, the start must be its first of a build
with a witness, and every peer that saw it get further must be out of reach.

**Cause.** The older build left no count of commits outside the disk. Its vote file notes a write before that is synced, and notes no update.

**Tried.** The time bound finds every longer loss of plain writes. Within the bound, a disk that has lost confirmed writes looks just like that of a process which was killed before it had synced them. So the only rule that is left is to distrust both.
That is one line (`unproven` in `server/witness.go`), and was not done. Any upgrade beside a dead or wiped member would then stop their shards until an operator came, although a killed process is promised to need only a majority, as `TestUpgrade` checks.
An operator can choose it, by deleting the server's vote file before the start.

**Test.** `TestAnUpgradeDoesNotProveADiskOfAMomentBefore`, which is expected to fail.
