# A backup left out its logs while a server of `423a2fdf` was running

**Open in one case.** Lost data. Found by a tester.

**How it showed.** A cluster had logs, and a server that had missed the upgrade came back. `backup --prefix` through it exited 0 with the objects alone.

**Cause.** An older relay or member ignores the request for a place's logs. New servers refuse calls on logs beside it, but they can't refuse a backup, which must work during an upgrade.

**Fix.** At its start and its end, a backup looks for a log. If there is one, a call on it must be served. An older server is asked for the heads as if they were objects.

That missed a server that came and went in between: any page that it served had no logs, and the backup still succeeded. So each snapshot is now checked too (`wholelogs.go`).
If it lacks a log that was listed at the start, or an entry that its head has, `ReadLog` is asked, which is refused beside an older server. If that finds what was missing, the snapshot is taken again.
A whole log costs no call, and a run of expired entries costs one. An echo of the request in each page would have needed a change of both wires.

**What is left.** Such a server lists a log's records among the objects. If one comes and goes during a backup, a log that was first made during that backup may be left out, though the objects of its transactions are there.
`TestABackupKeepsALogThatIsMadeBesideAnOlderServer` shows that, and is expected to fail. The cure is the echo, at all three hops: index, page and receipt. It would replace `wholelogs.go`.

**Tests.** `TestLogsAndBoundsWaitForTheLastServersUpgrade`, and `TestABackupKeepsItsLogsIfAnOlderServerComesAndGoes`, which edits one request and runs no older program.
