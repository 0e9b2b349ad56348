# While a server of 0.4 ran, a backup copied four places a second, or failed

**Fixed.** Failed calls, or a backup that takes days. Found by a tester of the operator's tools.

**How it showed.** In a half-upgraded cluster with no logs, a backup of 300 places in a space of 1,024 shards took 74 to 87 s, against 7 s once all servers were upgraded. With 4,096 shards it failed after 180 s.

**Cause.** By reading. An older server doesn't echo a snapshot's request for logs. So the backup [took the snapshot again, and listed every shard](backup-beside-old-server-skips-logs.md) to show that there were none.
The second attempt counted as a second page, which made each place wait for one of 16 turns, and keep it through that listing.

**Fix.** [The cluster's version](../cluster-version.md) keeps older servers out of any cluster that has logs. The second attempt and the listings were deleted with that change.

**Cost.** None beyond that of the version.

**Test.** `TestAnUpgradeIsFinalAfterTheFirstLogOrRevocation` has the rule that replaced the listings. No test times such a backup. The tester's script now takes 8 s for the 300 places.
