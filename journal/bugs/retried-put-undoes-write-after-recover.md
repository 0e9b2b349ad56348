# A put that was retried across a recovery undid a later write

**Fixed.** Lost data. Found by the simulator's [seeds with disasters](../disasters.md).

**How it showed.** In 6 seeds of 400, one put was stored under two tags. In a scene, the put is read after the recovery, another overwrites it and is acknowledged, and the retry brings the first back.

**Cause.** A retry takes a new tag if the members remember all their votes, and none was for its write. A member that skips views says that it has forgotten. But an orphan, or an empty heir, has no view to skip from. So its empty log passed for complete. The recovery must come within the ten seconds for which a put is retried.

**Fix.** Every heir forgets its votes, up to the latest tag that it has seen or collected ([force.go](../../internal/core/reconfig/force.go)). Such a retry then ends as *outcome unknown*.

**Test.** `TestAPutThatIsRetriedAcrossARecoveryUndoesNoLaterOne`, which fails without the fix.
