# A backup by 0.4's program lacked the revocations

**Fixed.** Security. Found by a tester.

**How it showed.** The servers were upgraded and a subject revoked, while a scheduled backup still ran 0.4. It exited 0. After its restore into a new cluster, the revoked token read again. 3 of 3 runs.

**Cause.** The list is a hidden object, which only a newer backup asks for. Servers refused an older backup that would miss a log, and had no such rule for revocations.

**Fix.** Once [the cluster's version](../cluster-version.md) has risen, a client whose hello lacks `backs_up_logs` is refused the call for the spaces. Every older backup begins with that.

**Cost.** An older backup is refused even for a prefix that has no logs. So are 0.4's other commands that ask for the spaces.

**Test.** `TestAnUpgradeIsFinalAfterTheFirstLogOrRevocation`.
