# One damaged value in a rescued copy brought deleted objects back

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** 5,000 objects were deleted. The shard then lost its majority, and its last member drained, with one flipped byte in an unrelated value. Another server had a set-aside disk from before the deletes.
After `recover`, the 3,248 objects whose tombstones had been collected could be read again. Without the flipped byte, none could.

**Cause.** A page with a value that its source couldn't read had no fence, as if the copy were partial. So the orphan got none either, and took in all that the old disk had.
But such a page names the version, and the target [keeps its tag](bad-sector-stops-rescue.md). No name is missing.

**Fix** (`internal/core/rescue/merge.go`). The page keeps its fence, and an older orphan doesn't take the unread names for deleted ones. The case then brought none back.

**Cost.** An older release would take them for deleted, and might drop the last readable value. So on the wire such a page has its fence in the field `seen`, which those releases ignore in a page. They merge it as before.

**Later.** A copy still counted as partial when the damage was in a record of an update, or in a write that was being retracted. [That is fixed too](damaged-record-undeletes.md).

**Test.** `TestOneDamagedValueInAHandoffUndeletesNothing` with real processes, `TestAnOlderOrphanDropsOnlyWhatAPageDoesNotName` and `TestAnOlderReleaseSeesNoFenceInAPageWithAnUnreadValue`.
