# After an interrupted first start, a power cut made a server delete its data

**Fixed.** Lost data. Found by the outside review.

**How it showed.** A first start ended between renaming the identity into place and syncing the folder. The second acknowledged writes. A power cut undid the rename, and the third start deleted the store as half made.
The data folder's own name could be lost in the same way.

**Cause.** A start synced only the names that it had made itself.

**Fix.** Every start syncs the data folder, and the one that makes a server syncs the folders above it too. That costs one sync in each start.

**Test.** `TestAnInterruptedFirstStartCostsNoLaterWrite`, in `internal/store`.
