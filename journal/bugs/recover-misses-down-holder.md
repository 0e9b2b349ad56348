# `recover` went without a keeper that only other servers knew of

**Fixed.** Lost data. Found by a developer, and admitted in the documents.

**How it showed.** The keeper of a lost shard's only orphan was down. `recover` ran at a server that had started since, and restarted the shard empty. The values came back only under `lost+found/`.

**Cause.** Only a keeper said what it kept, so the others' knowledge went unused.

**Fix.** Each answer to the census lists what its sender knows absent servers to keep. It also lists those that it saw leave. Without that, one server that had missed a keeper's drain made `recover` ask for it, in one seed of `TestSalvage`. In another it asked for a server that had drained with only an empty warm-up, so those are no longer announced.

That knowledge was only in memory. A tester of recoveries then restarted every server while the keeper was down, as a power cut does, and all 100 objects read as absent. So each server now saves the keepers that it knows of in its cluster config, in a field that older releases ignore. That costs a write whenever they change, which is only while a shard has no quorum.

That fix first saved them only periodically. A server that was killed just after a keeper's farewell then asked for that keeper for good, and `TestASecondRecoveryUndoesNoUpdateWithAGivenUpPut` failed 2 runs of 8. A farewell is now saved at once, and 12 of 12 passed.

**What is left.** If no running server has ever heard of the keeper, none asks for it.

**Tests.** `TestARecoveryWaitsForAKeeperThatOnlyOtherServersKnowOf` and `TestARecoveryWaitsForAKeeperAfterAPowerCut`, each with a planted bug. The scenes of overruled copies used this bug to recover without a keeper. They now take it off every disk.
