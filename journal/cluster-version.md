# The cluster's version

**The problem.** Release 0.4 runs beside 0.5, so that a cluster can upgrade one server at a time. It knows no logs or revocations.
Servers refused those features while an older server was *running*, and nothing kept one out afterwards. Testers found four ways in:
[a deleted log](bugs/old-server-deletes-log-records.md), [a lifted ban](bugs/old-server-lifts-revocation.md),
[a backup without bans](bugs/old-backup-drops-revocations.md) and [a delete that left logs](bugs/delete-through-old-server-keeps-logs.md).
[A backup without logs](bugs/backup-beside-old-server-skips-logs.md) had taken four fixes, each for a narrower race.

**The rule.** The cluster has a version that only rises (`mesh/version.go`, `server/upgrade.go`). The first log or revocation raises it. Then:

| what is older | what refuses it |
| --- | --- |
| a server that joins or returns | every handshake. Its open links are closed, and the list of members leaves it out |
| a program on an upgraded disk | a record that it doesn't know |
| a backup | the call for the spaces, with which it begins |

The version needs no consensus, since whoever has the state has the version: a server raises it before it stores a log's record or a revocation, and when it finds one on its disk.
Every majority of a log's shard therefore has a server that refuses 0.4. Greetings carry it to the rest, and open links greet again when it rises.

The first use is refused while a server that was last seen as 0.4 is running or has a seat. That protects availability, and safety doesn't rest on it.
It is kept in memory. A server that has restarted since may raise the version, and the absent one is then refused when it returns.

## Options

| option | why not |
| --- | --- |
| Raise it once every server is upgraded, as etcd does | Simpler, with no search of disks. But it ends the way back, and 0.4's backups, for clusters that use nothing new. |
| Raise the greeting's `Oldest` to 11, which was the plan | `50514f07` speaks 10, as 0.4 does. The first upgraded server of a cluster with logs would be refused by all the others. |
| Wait with the rise until no server of `50514f07` is left | Nothing says which absent server ran that. |
| Keep it in the cluster's configuration or the catalogue | A ban must take hold in a partition, with no majority. |
| A check in each command, as before | Each needed its own proof that no older server had come and gone. |

`50514f07` is told from 0.4 by its greeting's `Stamps`, which came in the same release as logs. Later releases say what they understand.

## What it replaced

The listings of logs before and after a backup, the search for heads at an older server, the periods in which tombstones vouched that there had been no log, and the server's scan for an older backup.
A snapshot that an older server took part in now proves by itself that its place had no log. The echo of `with_logs` stays on the wire, since the backups of `50514f07` require it.

## What it costs

- After the first log or revocation, neither 0.4 nor `50514f07` opens the disks. An append that then fails counts too.
- 0.4's `space list`, `restore` and `recover` ask for the spaces as well, and are refused then.
- Servers of `50514f07` keep nobody out. While a cluster has only those, this release's backup no longer notices a server of 0.4 beside logs.
- A call reads one atomic number, as it did before. A stored name is compared with the records' prefix until the version has risen. Each link shakes hands once more.
