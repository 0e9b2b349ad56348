# A deleted object returns, though its delete was drained from a set-aside disk

**Open.** Lost data. Found by a tester of known issues. The run on real servers has not been repeated since `50514f07`.

**How it shows.** In 4 of 4 runs with a set-aside disk, the object had its old value after `recover`. If the leaver lived until then, it stayed deleted. This is what [`last-copy-deletes-lost`](last-copy-deletes-lost.md) left.

**Cause.** By reading: `rescue/late.go` defers nothing from a set-aside disk or a place with transactions, and `KeepAside` saves values but no deletes.

**Proposed fix.** The taker keeps what it can't place whole and apart, as it keeps its own set-aside disk, for `recover` to judge. At least, name each such delete under `lost+found/deleted/`.

**Test.** `TestADeleteThatWasDrainedFromASetAsideDiskSurvivesARecovery` is expected to fail.
