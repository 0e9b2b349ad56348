# `recover` left out a live object if a client had tried to update it at the cut-off survivor

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** Locks were taken while one member was cut off, and rivals asked that member for them. It was then the only survivor, beside a set-aside disk that had the locks. `recover` put all 50 in `lost+found/in-doubt/`.

**Cause.** [The merge](recover-undeletes-just-updated.md) took any later ballot in the whole copy as a possible delete. A member that is cut off promises ballots to itself.

**Fix.** Only the whole copy's proposal counts, live or retired. A member drops a tombstone only after it has caught up with all the others, so it has the delete's proposal or a later one. It costs nothing.

**Test.** `TestABarePromiseIsNoSignOfADelete`.
