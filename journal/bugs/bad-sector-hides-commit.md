# A bad sector on a commit's header hid all of its writes from a recovery

**Fixed.** Lost data. Found by its developer, by reasoning.

**How it showed.** A set-aside disk had the last copy of a commit of several pages, and the first page gave I/O errors. `recover` left out every write of the commit, though their names and most values could be read.

**Cause.** Only the header said where a frame's names are.

**Fix.** A frame of several pages ends in a copy of its header, by which a recovery restores one that it can't read (`restoreHeaders` in `store/format.go`). That takes 36 bytes, nearly always of the padding. Older builds pass over them.

A frame with a page or more of values, which are eight times its names, also has an echo of its names beyond its parity (`store/echo.go`, `TestABadSectorOnItsNamesHidesNoLargeCommit`). That adds at most an eighth.

**Not covered.** A bad sector on the names of any other commit still hides it, as does a flipped bit in a header or in names. `recover` then names the disk if the sector gives errors. A commit of one page loses its values with its names, so only to write each of those twice would cover it.

**Test.** `TestABadSectorOnItsHeaderHidesNoCommit` in `internal/server`. The two tests of a hidden commit there now put their bad sector on the names, and assert what they did.
