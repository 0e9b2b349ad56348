# A keeper's bad sector under a value in doubt stopped the handoff of a last copy

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** After a majority was lost, an old disk was handed to a keeper, whose own disk then gave EIO under a lock's value. The last member drained to the same keeper, and its handoff never ended.
When its notice ran out, all 100 objects that only it had were lost.

**Cause.** The whole copy left that lock [in doubt](recover-undeletes-just-updated.md), so the keeper loaded it to save it (`saveOwnInDoubt`). A load waits for as long as the error lasts, and the keeper went on saying that it was merging.
[The fix for a source's bad sectors](bad-sector-stops-rescue.md) had missed this load.

**Fix.** It waits 10 s, like the other loads of a salvage, and then [saves the bytes unread](two-bad-sectors-stop-catch-up.md) under `lost+found/in-doubt/`. They can be read there once the error has passed.

**Cost.** Until then the saved object is a refused value like any other, and holds up the handovers that pull from that disk. Deleting it ends that.

**Tests.** `TestARefusedValueThatIsInDoubtStopsNoMerge`, in `internal/core/rescue`. With real servers, the handoff took 9 s, no object was lost, and the lock's value was read after the error.
