# A condition that failed as a restore began kept a deleted lock under its floor

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** Twenty released locks each got one `SET name 1 XX`, 1.25 s after a restore had started. It exited 0, and all were then taken with lower versions than the old cluster had given out.

**Cause.** [The wait for old tombstones](restore-skips-asked-for-locks.md) passed over an object with a proposal from after the floor, unless that was known to have no version.
Members first hear of the floor half a second after it, so they didn't know that of the earliest proposals, nor of any after a restart.

**Fix.** The exception is gone. A restore waits for every tombstone that it has found under the floor, until that is overwritten, collected or moved up. No lock was lower in four runs with such timing.

**Cost.** Those restores took 14 s, not 2.

**Test.** `TestAFloorIsNotRaisedOverALockThatWasAskedForJustAfterIt`.
