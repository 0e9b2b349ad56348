# After an upgrade, `recover` took acknowledged puts for given up

**Fixed** before any release. Lost data. Found by a tester of the fixes, in the first form of [the era in a put's tag](recordless-disk-serves-given-up-write.md).

**How it showed.** On real servers. `f84ebdee` recovered a shard, which then took puts and a delete. After the upgrade and a second loss, only a disk that had lost the shard's record had those. `recover` put the values under `lost+found/`, and the delete was lost.

**Cause.** The new rule took a tag with no bump for one from before the recovery. Its developer had assumed that no earlier release recorded a recovery. `f84ebdee` does, and bumps no tag.

**Fix.** An heir also saves that the tags since its recovery have bumps (`Horizon.Bumped`). Without that, a tag is judged by its time, as before.

**Cost.** One more field in a shard's record, and in the horizons between servers. By reading, one case is left: three heirs or more, of which one first hears of an earlier release's recovery after the upgrade.

**Since then** such a put is [saved and named, rather than served](recordless-disk-outranks-old-recovery.md), if another copy has a version of its object. That entry has the tests.
