# A server of 0.4 joined after `revoke`, and served the revoked tokens

**Fixed.** Security. Found by a tester.

**How it showed.** `revoke eve` exited 0. A server of 0.4 then joined with an empty disk, and took eve's put. `status` gave no warning. It also showed when the last older server was down during `revoke`.

**Cause.** `revoke` looked for older servers only among the running members, and only during the call.

**Fix.** A revocation raises [the cluster's version](../cluster-version.md), and peers refuse 0.4 from then on. The first one is refused while a server that was last seen as 0.4 has a seat, up or down. That entry has the costs.

**Tests.** `TestAnUpgradeIsFinalAfterTheFirstLogOrRevocation` and `TestTheVersionSpreadsWithinItsCluster`.
