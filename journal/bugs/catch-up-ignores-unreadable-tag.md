# An old disk overlooked a version that no member could read

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** Two servers acknowledged a write. After a power cut one came back without it, and the other with a bit of its value flipped. All three then returned the value from before.

**Cause.** [The catch-up](../old-disks.md) skipped unreadable versions. The old disk then bore witness that it had only an older one, and the write was retracted.

**Fix.** After its last pull, the copy takes the tag alone of each version that it still lacks, and saves what that displaces under `lost+found/`. Reads of the object fail until it is written again, or the value comes back.

**Cost.** An honest disk after a reboot does the same, since it looks the same. So a damaged write that never finished is then not retracted, and its object's last value must be fetched from `lost+found/`.

**Test.** `TestACatchUpTakesATagThatNobodyCanRead`.
