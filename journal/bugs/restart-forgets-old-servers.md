# After a restart, `revoke` succeeded beside servers of 0.4, which went on serving the token

**Fixed.** Security, and an outage. Found by a tester of the fixes.

**How it showed.** A region on 0.4 was cut off, an upgraded server restarted, and `revoke` at that one exited 0. After the cut healed, the token still wrote in that region, and the others refused its servers for good.

**Cause.** Which servers were older was kept only in memory, and one that had not been seen counted as upgraded.

**Fix.** The first log or revocation needs every seated server to have been seen with a later release. The address book keeps what was seen. [The cluster's version](../cluster-version.md) has the costs.

**Tests.** `TestAnUpgradeNeedsEverySeatedServerToHaveBeenSeen` and `TestAnUpgradeIsFinalAfterTheFirstLogOrRevocation`.
