# Overtaken snapshots of a place piled up, and failed calls

**Fixed.** Failed calls. Found by a developer, with a tester's script, before any release.

**How it showed.** Five Go clients each mixed adds with about twenty calls of `SnapshotPlace` a second. 736 of 2,580 calls failed.

**Cause.** Each overtaken snapshot [took the place's turns](../one-path-for-calls.md#an-overtaken-snapshotplace) for two round trips, and they came faster than that.

**Fix.** Those of one place and prefix share the next catching up. No call failed in two more runs, and the slowest took 1.1 s.

**Cost.** Snapshots with different prefixes still take turns.

**Test.** `TestSnapshotsShareOnlyACatchUpThatHasNotAsked`.
