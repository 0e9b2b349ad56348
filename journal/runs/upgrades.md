# Upgrades and old programs, before release 0.5

[The result](../../results/upgrades.md) is the last pass, at `27fd9769`. Earlier passes ran between `50514f07` and that. All ran on three cores of a busy machine.

## What CI lacked

It upgraded from three releases under load and faults, and ran the old clients against new servers. But all of that was in the default space. No test restored a backup that an old program had made, or upgraded by replacing servers.

- `TestAnUpgradeAndARestoreKeepEveryObject`: today's Go client writes through the old servers, and the old program makes the spaces and the backup. Names have up to 1,000 bytes, and some aren't UTF-8. Versions must be the same on the disks, and no lower after the restore.
- `TestAnUpgradeWithSpacesFailsNoCall`: the usual load in the default space, and puts, deletes and adds in three others. It passed every time: three runs on three cores, and two on one core, where the slowest call took 1.3 s of its 10.

## Stored data of 0.1

It was written and read over HTTP, since that release has no empty values or expiry. Its disks have format 2, which no later release opens. The changelog had said that all disks open, and now says to restore a backup.

## With 0.4's clients

`423a2fdf`'s own `TestRemote -no-failures -typescript -csharp` ran against six servers with 40 to 120 ms between regions, while a script replaced or restarted them. One call in thirty has a deadline of under 100 ms, and may fail.
Beside it, the old `theseus add` counted in two spaces with homes, under a token for one prefix. Every total was the number of adds so far.

| run | servers | cores | slowest call | result |
| --- | --- | --- | --- | --- |
| 1, 2 | both ways | | | void: the checker ended at once, as the script gave it no Redis address |
| 3 | replaced | shared with `./test.sh` and a build | 3.6 s | passed |
| 4 | restarted | the same | 4.3 s | **failed:** a put of 0.4's C# client, with a deadline of under 100 ms, ended as unavailable after 1.96 s. No other check failed. The cause wasn't traced; other calls took up to a second then |
| 5 | replaced | | | stopped by hand, as it had an outdated build |
| 6 | replaced | at `27fd9769` | 1.4 s | passed |
| 7 | restarted | the same | 1.6 s | passed, but the load ended before the last restart |
| 8 | restarted | the same | 1.2 s | passed |

## The documents

A script ran each fenced program and command against a fresh `theseus dev`, and compared the output with the page's. The programs were in folders outside the checkout.
Go came by `replace`, and by `go get` with git's `insteadOf` pointing at a local clone. TypeScript came from the release's tarball and from `git+file://`; a link was only imported.
C# came from its tarball and from a clone, and ran on Mono with stand-ins for Unity's two classes.

The operating guide ran with a `production` build, six addresses and DNS names in a network namespace, and the unit's user and environment in place of systemd.
That covered `init`, spaces, homes, lists of regions, backups through a folder and a pipe, a prefix's delete and restore, tokens, Prometheus's file and every metric that the pages name, the controller with a hook, `restart --all`, `replicas 5` and a drain. The restores went into the same cluster.

Lists of servers, tokens, CA files and transactions were saved again in 95 ways, as editors and Windows do, and 30 flags were typed as people might. None was misread. A CA file whose lines end in a bare carriage return is refused.

| found | done |
| --- | --- |
| The README gave `./test.sh` "over 11 minutes". It used 61 minutes of CPU here, so two cores need half an hour | the README says so; the tests weren't cut |
| `--ttl 90d` said `unknown unit "d"`, and not which units there are | the error names them |
| The operating guide made the space `paris` twice, with other settings, so the second failed | renamed |
| It didn't say that replacing servers is an upgrade too | added |
| npm warned of a `prepare` script in the release's tarball, which needs none | the tarball has no scripts. A git URL or a link still warns |
