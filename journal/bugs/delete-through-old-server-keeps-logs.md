# `delete --prefix` through a server of 0.4 succeeded, and left the logs

**Fixed.** A wrong answer. Found by a tester.

**How it showed.** The command exited 0 with "Deleted 1 object and 0 logs". Once the server was upgraded again, the log read as before. 3 of 3 runs.

**Cause.** The command took an older server's refusal to list logs to mean that there were none. So did a restore's checks for an empty place.

**Fix.** [The cluster's version](../cluster-version.md) makes that true: a server of 0.4 serves no cluster that has had a log. That entry has the costs.

**Test.** `TestAnUpgradeIsFinalAfterTheFirstLogOrRevocation`.
