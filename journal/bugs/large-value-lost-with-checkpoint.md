# A recovery missed the values of a large commit once both checkpoints were lost

**Fixed.** Lost data. Found by its developer, by reasoning.

**How it showed.** In a test of the store. A commit spans several segments, the last of which is cleaned away. With both checkpoints lost, the values in the others were not found.

**Cause.** Only [a large commit's last frame](store-large-segment-stays-full.md) named its values.

**Fix.** Each frame names its own too. A recovery uses those names only where a later commit follows a gap, so a commit that a crash cut short is still left out whole. A start passes over them as before, so the format's version is the same. Commits that older builds wrote stay as they are.

**Cost.** Such a commit writes most of its names twice.

**Test.** `TestARecoveryFindsALargeCommitWithoutItsLastFrame` in `internal/store`.
