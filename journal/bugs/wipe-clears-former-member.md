# After a recovery, a former member's disk with the last copies was cleared for wiping

**Fixed.** Lost data. Found by a tester of the operator's tools.

**How it showed.** A server was killed and voted out, and others then lost their disks. After `recover`, `status FOLDER` said that its disk could be wiped. Starting it saved 311 values that no other disk had.

**Cause.** [The verdict](wipe-clears-stopped-keeper.md) counted only orphans, and these were a member's copies, of a server that no view named any more.

**Fix.** The status says which shards have been recovered. A folder is refused if it has any copy that such a recovery has overruled.

**Cost.** One more field in the status. The disk of a server that was named as lost is refused too, until that server has been started and drained.

**Test.** `TestAFolderFromBeforeARecoveryIsKept`, in `internal/ops/operate`.
