# One put of an odd name split a half-upgraded cluster

**Fixed.** An outage. Found by a tester of the fixes.

**How it showed.** A client of a 0.4 server put a name with the prefix of logs' records. The three upgraded servers of six cut off the rest, and about half of all puts failed.

**Cause.** A server raised the version for any stored name with that prefix, without looking for older servers.

**Fix.** Only a live record with a log's exact name, in a space with transactions, counts. Every rise waits while a server that was last seen as 0.4 is running or has a seat. [The cluster's version](../cluster-version.md) has the costs.

**Tests.** `TestAnUpgradeIsNotFinalUntilSomethingIsStored`.
