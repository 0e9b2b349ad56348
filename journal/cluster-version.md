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

The version needs no consensus. A server raises it when it stores a log's record or a revocation, finds one on its disk, or tells a client that one is stored.
Greetings carry it to the rest, and open links greet again when it rises.

**A rise shuts out nobody who is known to be needed.** It waits while a server that was last seen as 0.4 is running or has a seat.
The first use asks for more: every seated server must have been seen with a later release. Each server keeps the releases that it has seen in its address book, so a dead peer and a restart don't stop it.

The first design raised the version before the call, for any name with the records' prefix, and remembered older servers only in memory. We thought that the check protected only availability.
But a refused 0.4 server keeps running, and keeps serving revoked tokens. A tester broke all three: [the memory](bugs/restart-forgets-old-servers.md), [the name](bugs/record-name-splits-upgrade.md) and [the call](bugs/refused-append-ends-way-back.md).

## Options

| option | why not |
| --- | --- |
| Raise it once every server is upgraded, as etcd does | Simpler, with no search of disks. But it ends the way back, and 0.4's backups, for clusters that use nothing new. |
| Raise the greeting's `Oldest` to 11, which was the plan | `50514f07` speaks 10, as 0.4 does. The first upgraded server of a cluster with logs would be refused by all the others. |
| Wait with the rise until no server of `50514f07` is left | Nothing says which absent server ran that. |
| Keep it in the cluster's configuration or the catalogue | A ban must take hold in a partition, with no majority. |
| Save only which servers were older | A server that is upgraded during a cut has seen none. |
| Require every seated server to be up | One dead server would stop the first ban. |
| Save the releases in a record of their own | 0.4 refuses a disk with a record that it doesn't know, which ends the way back. |
| Have the rise, too, wait for servers that were never seen | A cluster with logs from `50514f07` and a dead server would stay open to 0.4, and refuse appends. |
| A check in each command, as before | Each needed its own proof that no older server had come and gone. |

`50514f07` is told from 0.4 by its greeting's `Stamps`, which came in the same release as logs. Later releases say what they understand.

## What it replaced

The listings of logs before and after a backup, the search for heads at an older server, the periods in which tombstones vouched that there had been no log, and the server's scan for an older backup.
A snapshot that an older server took part in now proves by itself that its place had no log. The echo of `with_logs` stays on the wire, since the backups of `50514f07` require it.

## What it costs

- After the first log or revocation, neither 0.4 nor `50514f07` opens the disks.
- A server that has never seen a seated, absent one refuses the first use as unavailable. The others take it, and so does it once the seats have moved. After an upgrade from `50514f07` the same holds for appends, until a server with a log's copy is upgraded.
- A server that goes back to 0.4 while it is out of the asked one's sight is still shut out. So is one of 0.4 with no seat, behind a cut. Only a vote of all the servers would see them.
- Until the version rises, the address book has 21 more bytes for each server, and is saved when one is first seen.
- 0.4's `space list`, `restore` and `recover` ask for the spaces as well, and are refused then.
- Servers of `50514f07` keep nobody out. While a cluster has only those, this release's backup no longer notices a server of 0.4 beside logs.
- A call reads one atomic number, as it did before. A stored name is compared with the records' prefix until the version has risen. Each link shakes hands once more.
