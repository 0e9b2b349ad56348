# Objects that a headset created made clean drains lose other people's

**Fixed.** Lost data. Found by the outside review.

**How it showed.** With the example token of the documents, a headset created 281 objects in its own folder. After three drains that exited 0, 48 of 400 props were gone.

**Cause.** As in [the other route](security-digest-cancels.md), but with no forged request: every object that a conditional put creates in a shard gets the same tag.

**Fix.** Digests are keyed, names included, so knowing a tag tells nothing of its sum. [digests.md](../digests.md) has the rule and its cost.

**Test.** `TestSteeredDigestsHideNothing`, whose client knows every tag beforehand.
