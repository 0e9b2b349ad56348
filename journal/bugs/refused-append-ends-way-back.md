# A refused append ended the way back to 0.4

**Fixed.** A failed call changed the cluster. Found by a tester of the fixes.

**How it showed.** An append in a space without transactions was refused as invalid. From then on, 0.4's backups were refused, and 0.4 opened no disk.

**Cause.** The asked server raised the version before it passed on any step on a log.

**Fix.** It raises the version once the call has stored a log, before it answers. The servers with the log's copies raise it as they store the records. [The cluster's version](../cluster-version.md) has the costs.

**Tests.** `TestAnUpgradeIsNotFinalUntilSomethingIsStored`.
