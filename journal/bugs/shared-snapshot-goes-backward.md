# Snapshots that shared a catch-up showed older values than their client had seen

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** With 16 calls of `SnapshotPlace` at once, a fifth returned a counter below one that an `Add` had returned. No fault was needed.

**Cause.** [The fix that made them share](catch-ups-pile-up.md) copied the place for each only after it had given up the place's turn.

**Fix.** Each makes its copy and returns while the leader still has the turn.

**Test.** `TestACatchUpKeepsItsTurnUntilEverySharerHasItsCopy`.
