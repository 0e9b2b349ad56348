# Two deaths lose data while a copy lags, as writers are not slowed

**Open.** Lost data. Found by a tester of overloads.

**How it shows.** One region's servers had 120 of 385 MB. A server died in each other region, 6 s apart, and about 6,500 of 50,000 objects were gone after `recover`. [The fix](lagging-copy-passes-for-safe.md) made `status` and the alert say so beforehand, and left the loss.

**Cause.** A write needs only a majority, so nothing bounds how far the third copy falls behind. To cover a death then takes as long as a whole copy.

**Proposed fix.** Slow a shard's writers while its lag is over a bound, without letting one slow region stop them all. [The design](../late-copies.md#a-lagging-copy) has the options.

**Test.** `TestDeathsSixSecondsApartLoseNothingBesideALaggingCopy` is expected to fail.
