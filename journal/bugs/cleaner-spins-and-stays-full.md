# An idle server with a full disk rewrote its data without end

**Fixed.** Failed calls. Found by a tester of the fixes.

**How it showed.** One slow sync left a segment of 110 MiB on a disk with 75 MiB free. After 20 of its objects were deleted, the idle server wrote 320 MiB/s, gained nothing, and went on refusing puts.

**Cause.** The cleaner [passes over a segment that it has no room to move](store-cleaner-fills-disk.md), but still counted its garbage. So it never met its allowance, and rewrote the other segments in every pass.

**Fix.** Only the garbage of segments that can be moved counts. That ends the rewriting, at no cost. [The refusal of puts is still open](store-large-segment-stays-full.md).

**Test.** `TestGarbageThatIsOutOfReachCausesNoRewriting` in `internal/store`.
