# `recover` hung in a cluster that was half upgraded

**Fixed** before any release. A hang. A tester found it in the first form of [the rules of recovery](../eras.md), on real processes.

**Cause.** Servers of `a7246072` dropped the new kinds of merge as malformed. They would also have dropped a copy's recovery from its horizon.

**Fix.** The wire version and gossip's format are raised, so [the two releases refuse each other](../stopped-upgrades.md).

**Cost.** The upgrade stops the whole cluster.

**Test.** `TestDisksThatAnOlderReleaseRecoveredOpenWhole` requires the refusal.
