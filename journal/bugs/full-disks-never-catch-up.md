# After a power cut, servers with very full disks never caught up

**Fixed.** Hang. Found by the tester of the core.

**How it showed.** Three servers lost power under load, and started with 33 MiB free. No shard got a majority again, so nothing could be read or deleted.

**Cause.** Each lacked a few writes that another had. A disk in its reserve dropped every copied value, a catch-up's too, and a muted copy takes no delete.

**Fix.** A muted copy's values may take 4 MiB of the reserve (`hasRoomToCopy` in `server/capacity.go`). A server that lacks more still waits for room, and takes the deletes that it has missed first. Without that bound it would use up the room that the cleaner needs.

**Test.** `TestDisksInTheirReserveCatchUpAfterAPowerCut` in `test/security`, with `-full`; `TestOnlyACatchUpCopiesIntoTheReserveAndOnlySoFar`.
