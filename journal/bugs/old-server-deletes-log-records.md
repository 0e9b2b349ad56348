# A server of 0.4 let callers delete and rewrite a log's records

**Fixed.** Lost data. Found by a tester.

**How it showed.** A cluster had logs, and one server went back to 0.4. A job deleted the keys that `SCAN` gave it there. Every `DEL` answered 1, and the log was empty at the other servers. 4 of 4 runs.

**Cause.** The records' prefix is an ordinary name to 0.4. Only the newer frontends guarded it, and newer members took such writes from an older peer.

**Fix.** [The cluster's version](../cluster-version.md) rises at the first log. 0.4 then refuses the disk, and peers refuse 0.4. That entry has the costs.

**Tests.** `TestAnUpgradeIsFinalAfterTheFirstLogOrRevocation`, `TestAnUpgradeFindsTheLogsAndRevocationsOfTheReleaseBefore` and `TestARaisedVersionShutsOutOlderServers`.
