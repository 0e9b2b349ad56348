# A Redis subscription to a deleted key could miss a write and a delete

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** A key is absent, and is written and deleted, and its tombstone is collected. Its subscriber heard nothing, and kept its connection, in two cases:
the server was paused throughout and had last seen an earlier tombstone, or the subscriber was too slow to take the events.

**Cause.** An absence without a version is no change by itself. [The rule for long pauses](psubscribe-misses-changes.md) covered only a key that had had no version before the pause either.
And that absence replaced any event that was still waiting.

**Fix.** The rule covers any key that was absent. An absence that replaces a waiting event takes over its version. Other watches may skip values, and were not affected.

**What it costs.** After a pause of over 10 s, some more watches end. Our clients start them again.

**Tests.** `TestAWatchEndsIfATombstoneWentDuringALongPause` in `internal/frontend/watch`, and `TestASlowSubscriberHearsOfAKeyThatHasComeAndGone` in `internal/frontend/resp`.
