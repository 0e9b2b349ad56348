# A backup left out its logs while a server of `423a2fdf` was running

**Fixed.** Lost data. Found by a tester.

**How it showed.** A cluster had logs, and a server that had missed the upgrade came back. `backup --prefix` through it exited 0 with the objects alone.

**Cause.** An older relay or member ignores the request for a place's logs. New servers refuse calls on logs beside it, but they can't refuse a backup, which must work during an upgrade.

**First fix.** At its start and its end, a backup looks for a log. If there is one, a call on it must be served. An older server is asked for the heads as if they were objects.
That missed a server that came and went in between: any page that it served had no logs, and the backup still succeeded.

**Second fix, since deleted.** Each snapshot was compared with the logs that were listed at the start, and `ReadLog` was asked about whatever it lacked. That spared a change of both wires.
But it could know nothing of a log that was first made during the backup, and a restore's snapshots had no such check.

**Third fix.** `with_logs` is echoed at all three hops: each member's index of the place, the coordinator's page or replay, and the client's receipt. An older server at any of them drops the echo.
The client then fails the snapshot, so no caller can take it for whole. Backups and restores share one reader (`snapshot.go`), which then reads the place without logs, and lists the logs afterwards:

| the listing | what follows |
| --- | --- |
| has none | The snapshot stands. That is every cluster during its upgrade. Readers that wait together share one listing. |
| has some, and calls on them are refused | The command fails, and says to upgrade or stop the older server. |
| has some, and they are served | The older server has gone, and the snapshot is taken again. |

The first row could still pass over a log that was deleted between the snapshot and the listing, once the older server had left. A test showed it: the backup had a place's objects from before a transaction, and lacked the log that it deleted.

**Fourth fix.** The listing includes the tombstones of heads, which servers keep for 12 s. So one that finds nothing shows that there was no log in the 10 s before its end (`logless.go`).
Listings are repeated during a slow snapshot, and must cover all of it with no gap. Otherwise the snapshot is taken again, until the command's time runs out.
The price: beside an older server, a deleted log stops backups of its prefix until its tombstone is collected, or that server goes.

**Not chosen.** To refuse every snapshot with no echo would stop backups for the length of an upgrade. To list once, at the end, would fail the whole backup where one place needs another read.
To take the snapshot again whenever the older server has left would be wrong if it had come back. To require that the place stood still until the listing would fail every busy place.

**Replaced.** [The cluster's version](../cluster-version.md) keeps such a server out of any cluster that has logs, so all these checks are deleted, with their tests.

**Tests.** `TestAnUpgradeIsFinalAfterTheFirstLogOrRevocation` runs the older program. `TestAPageEchoesLogsOnlyIfAllWhoListedItDid` has the echo, which the backups of `50514f07` require.
