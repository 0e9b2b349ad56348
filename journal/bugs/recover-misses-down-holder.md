# `recover` went without a keeper that only other servers knew of

**Fixed.** Lost data. Found by a developer, and admitted in the documents.

**How it showed.** The keeper of a lost shard's only orphan was down. `recover` ran at a server that had started since, and restarted the shard empty. The values came back only under `lost+found/`.

**Cause.** Only a keeper said what it kept, so the others' knowledge went unused.

**Fix.** Each answer to the census lists what its sender knows absent servers to keep. It also lists those that it saw leave. Without that, one server that had missed a keeper's drain made `recover` ask for it, in one seed of `TestSalvage`. In another it asked for a server that had drained with only an empty warm-up, so those are no longer announced.

**What is left.** That knowledge is in memory. If every server has restarted since the keeper stopped, none asks for it.

**Test.** `TestARecoveryWaitsForAKeeperThatOnlyOtherServersKnowOf`, with a planted bug. The scenes of overruled copies used this bug to recover without a keeper. They now restart every server.
