# One bad sector in the log's tail cost five failed starts and every vote

**Fixed.** Crash or hang. Found by a developer.

**How it showed.** It was the recorded cost of [an earlier fix](store-bad-sector-in-tail.md). Most commits are one page, so nearly any bad page of the tail did it.

**Cause.** A commit's header, tags and records were on the disk once. Without them any shard may have forgotten a promise.

**Fix.** Each frame has an echo of its header and changes, after its own parity if it is mostly values, and otherwise after the next frame (`store/echo.go`). A start fills bad pages from those, and the frame must still pass its CRC.
The values on such a page are then [fetched or rebuilt](store-bad-sector-crash-loop.md) like any that give I/O errors. An older release sees the echo as padding.

**Cost.** Names, tags and records are written twice. In small commits that fits in the padding.

**What is left.** A small frame that is the last of its segment, as the newest commit may be, has no echo. On a disk that is short of room, or after the cleaner's moves, such a frame's echo is written only if it fits in the padding. A bad sector under such a frame is handled as before.

**Test.** `TestABadSectorBeforeTheLastCommitStopsNoStartAndCostsNoTag`.
