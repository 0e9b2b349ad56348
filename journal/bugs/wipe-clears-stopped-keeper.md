# A stopped server with the last copies was cleared for wiping after a recovery

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** A server that kept a drained survivor's copies was killed, and named as lost to `recover`. `status FOLDER` then said that it could be wiped, though starting it saved 180 values to `lost+found/`.

**Cause.** The verdict went by the views, and no view shows an orphan.

**Fix.** `status FOLDER` counts the orphans on the disk, and refuses if there are any. It says to start the server and drain it.

**Cost.** One more start for such a server, even if its copies turn out to add nothing.

[A former member's own copies](wipe-clears-former-member.md) and [`status ID`](status-id-clears-stopped-keeper.md) had fixes of their own.

**Test.** `TestAKeeperThatMissedARecoveryIsNotClearedForWiping`, in `test/faults`, with `-full`.
