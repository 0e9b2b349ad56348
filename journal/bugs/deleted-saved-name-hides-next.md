# The delete of one saved version destroyed the next

**Fixed.** Lost data. Found by a tester of the fixes.

**How it showed.** With real servers. An object met [a lone damaged write](lone-damaged-write-after-power-cut.md) twice. In between, an operator wrote it again and deleted `lost+found/k.0`. The second time, the acknowledged value was saved nowhere.

**Cause.** A displaced version keeps its tag, and all of an object's versions were saved under one name. The operator's tombstone had a higher tag, so the save did nothing. A tombstone that only other copies had would have overwritten it later.

**Fix.** The name has the version in it: `lost+found/NAME.VERSION.N` (`reconfig/saved.go`). If that very version has been saved and deleted before, the copy takes the next name. Catch-ups, fills, testimonies and values in doubt all use that rule.
What a recovery has overruled is saved by a client's write, which goes above any tombstone. A retraction saves nothing.

**Cost.** The names have changed, and copies that lag differently leave several for one object. A doubt still finds a fallback that an earlier release has saved, but that release doesn't find one under the new name.
One case is left to the other copies: the same version is displaced a second time, on a copy that has missed the delete of the first. A catch-up has pulled from every member, so it can't be that copy.

**Tests.** `TestASecondDisplacedVersionIsSaved` with real servers; `TestADeleteOfOneSavedVersionHidesNoOther` in the simulator; `TestAVersionIsSavedAgainAfterItsDelete` and `TestAVersionIsLeftInDoubtAgainAfterItsDelete`.
