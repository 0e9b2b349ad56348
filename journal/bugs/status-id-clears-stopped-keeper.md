# `status ID` cleared a stopped server with the last copies for wiping

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** As in [the same bug of `status FOLDER`](wipe-clears-stopped-keeper.md): a server that kept orphans was down while a recovery went without them. Asked by its id, `status` said that it could be wiped.

**Cause.** No view shows an orphan, and an id gives no sight of the disk.

**Fix.** An orphan can matter to a shard that has all its copies only after a recovery. So each server remembers who was down when it saw a shard recovered, for as long as it remembers that id at all, or until that server [has saved what it had](status-id-clears-after-brief-run.md).
If any server says so, the id is refused, and the answer asks for the folder.

**Cost.** One more field in the status. After a recovery, the disk of any server that had stopped before it can be cleared only by its folder.

**Test.** `TestAKeeperThatMissedARecoveryIsNotClearedForWiping` in `test/faults`, with `-full`, and `TestWipe`.
