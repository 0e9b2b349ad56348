# `revoke --forget-after`, with nobody ever revoked, ends the way back to 0.4

**Open,** with no test. Found by a tester of [the cluster's version](../cluster-version.md).

**How it showed.** After that command, 0.4's backup was refused, and a server that was rolled back refused its disk: 2 of 2 runs.

**Cause,** by reading. The date of the forgetting is stored even in an empty list, and any stored list raises the version.

**The proposed fix** is to change nothing if there are no subjects, and a read finds the list empty.
