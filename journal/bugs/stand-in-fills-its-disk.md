# A stand-in filled its disk with a backfill, and every put was refused

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** Two servers of a region were each over half full, and one died. The other copied its shards down to the store's reserve. All of its shards then refused every put.

**Cause.** A backfill ignored fullness. And a new server could be no help: the plan shed shards from a full server by moves for balance, which wait for stand-ins.

**Fix.** A backfill pauses while the disk is full, so overwrites go on (`reconfig/pull.go`). A full stand-in hands its seats to a neighbour with room, as a repair (`placement/room.go`).

**Cost.** A copy that would just have fitted in the margin stays incomplete. As with any full member, growth is refused until there is room, and overwrites of objects that the stand-in lacks can still use up its margin.

**Tests.** `TestAStandInLeavesItsDisksMarginAlone` in `test/security`, with `-full`, and `TestAFullStandInIsRelieved` in `core/placement`.
