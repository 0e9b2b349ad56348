# A bad sector on a commit's header hid all of its writes from a recovery

**Fixed.** Lost data. Found by its developer, by reasoning.

**How it showed.** A set-aside disk had the last copy of a commit of several pages, and the first page gave I/O errors. `recover` left out every write of the commit, though their names and most values could be read.

**Cause.** Only the header said where a frame's names are.

**Fix.** A frame of several pages ends in a copy of its header, by which a recovery restores one that it can't read (`restoreHeaders` in `store/format.go`). That takes 36 bytes, nearly always of the padding. Older builds pass over them.

A frame with a page or more of values, which are eight times its names, also has an echo of its names beyond its parity (`store/echo.go`, `TestABadSectorOnItsNamesHidesNoLargeCommit`). That adds at most an eighth.

Any other frame has [its echo after the next](bad-tail-sector-crash-loop.md), so a recovery has the names and tags of a small commit whose page is lost (`TestABadSectorHidesNoSmallCommitThatAnotherFollows`).

A flipped bit in a header or in names gives no error, and at first still hid the commit, without a word. That is the very damage for which a disk is set aside. A recovery now mends it from the echo, if the echo passes the frame's CRC and the frame's other half agrees with it (`TestAFlippedBitBeforeTheLastCommitHidesNoneFromARecovery`).

**Not covered.** The last frame of a segment had no echo [until later](bad-sector-hides-last-commit.md). A commit of one page loses its values with that page.

**Test.** `TestABadSectorOnItsHeaderHidesNoCommit` in `internal/server`. The two tests of a hidden commit there now put their bad sector on the names, and assert what they did.
