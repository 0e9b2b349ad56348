# Two runs of the outside reproducers

[The result](../../results/reproducers.md) has the counts.

| build | how it was run | took |
| --- | --- | --- |
| `50514f07` | five at a time on six cores, beside builds, other tests and a soak | under 30 minutes |
| `59019b4a` | eleven at a time on fifteen cores, the longest first, beside soaks | 17 minutes, of which one script takes 16 |

Crowding made no script show a bug. It could hide a race, and no script was run with its trigger left out. Of those that were absent, only the last lines of the first run were read, and a few of the second.

**Two fixed bugs had come back,** each through a later change that its test didn't notice.

- [`upgrade-counts-add-twice`](../bugs/upgrade-counts-add-twice.md): the clients' rule had been [deleted as unneeded](../old-programs.md), with its tests. All are back.
- [`replacement-waits-for-retired-region`](../bugs/replacement-waits-for-retired-region.md): lists of regions added a path that its test didn't take.

**`repair-slower-than-last-release` gave no verdict, three times.** At `50514f07` it had six cores, and needs sixteen. At `59019b4a` it had those, on a machine with a load average of about 170.
In the first try the cluster was overloaded from the start, and many calls failed. In both, the scripts' limit of 8 GB then killed the benchmark, which had 5.4 and 7.2 GB. By reading, that is the room that the generator now takes so as not to collect garbage (`machine.MakeRoom`).
The limit was left as it is. A runaway soak of ours held over 60 GB during the first try and the other scripts.

| script | `50514f07` | s | `59019b4a` | s |
| --- | --- | --- | --- | --- |
| `abandoned-large-write-undoes-later` | absent | 15 | absent | 16 |
| `abandoned-place-loads-refuse-watches` | absent | 23 | absent | 24 |
| `append-escapes-new-names-limit` | absent | 8 | absent | 7 |
| `append-goes-backward` | absent | 10 | absent | 6 |
| `applied-add-exits-1` | absent | 3 | absent | 2 |
| `backup-livelocks-on-large-place` | absent | 15 | absent | 15 |
| `backup-misses-moved-place` | absent | 63 | absent | 63 |
| `backup-of-places-fails-on-slow-link` | absent | 74 | absent | 74 |
| `browser-add-counts-twice` | absent | 23 | absent | 23 |
| `cancelled-add-makes-get-stale` | absent | 94 | absent | 96 |
| `catalogue-mend-forgets-space` | absent | 48 | absent | 48 |
| `chains-flood-thin-uplink` | absent | 25 | absent | 26 |
| `change-of-copies-hangs-on-one-zone` | absent | 51 | absent | 51 |
| `client-stays-in-cut-off-region` | absent | 75 | absent | 74 |
| `closed-log-kills-servers` | absent | 24 | absent | 24 |
| `commit-step-ignores-ttluntil` | absent | 12 | absent | 11 |
| `controller-forgets-force-deleted-pod` | absent | 41 | absent | 42 |
| `controller-forgets-live-server` | absent | 41 | absent | 42 |
| `controller-misses-end-between-watches` | absent | 66 | absent | 68 |
| `credentials-check-passes-other-keys` | absent | 19 | absent | 19 |
| `csharp-late-await-goes-backward` | absent | 7 | absent | 9 |
| `csharp-release-sleeps-after-outage` | absent | 90 | absent | 92 |
| `cut-off-home-saves-no-time` | absent | 96 | absent | 97 |
| `dark-home-stops-other-listings` | absent | 25 | absent | 25 |
| `dead-newcomer-is-seated` | absent | 47 | absent | 48 |
| `death-after-healed-cut-keeps-seats` | absent | 75 | absent | 76 |
| `default-listing-empties-getplace` | absent | 16 | absent | 19 |
| `default-listing-hides-other-spaces` | absent | 6 | absent | 9 |
| `drain-by-host-name-hits-other-server` | absent | 58 | absent | 7 |
| `draining-server-takes-no-last-copy` | absent | 45 | absent | 46 |
| `dropped-place-watches-fill-server` | absent | 50 | absent | 49 |
| `ec2-hook-reads-one-page-of-bin` | absent | 5 | absent | 8 |
| `expire-step-escapes-limits` | absent | 10 | absent | 11 |
| `failed-commits-copy-large-value` | absent | 16 | absent | 16 |
| `far-copy-death-fails-writes` | absent | 26 | absent | 26 |
| `far-copy-drain-never-ends` | absent | 52 | absent | 53 |
| `far-copy-lag-hides-unfinished-handover` | absent | 87 | absent | 89 |
| `far-copy-not-replaced` | absent | 25 | absent | 25 |
| `far-copy-stays-behind-bad-link` | absent | 76 | absent | 76 |
| `follower-forgets-unknown-add` | absent | 28 | absent | 29 |
| `forget-undoes-add` | absent | 33 | absent | 35 |
| `frames-of-steps-starve-server` | absent | 25 | absent | 25 |
| `frozen-server-behind-balancer-fails-calls` | absent | 24 | absent | 25 |
| `full-far-copy-stops-home-writes` | absent | 63 | absent | 61 |
| `getmany-deadlocks-owner` | absent | 6 | absent | 8 |
| `getplace-shows-expired-object` | absent | 30 | absent | 30 |
| `handed-on-far-copy-dropped` | absent | 86 | absent | 58 |
| `hung-disk-counts-as-vote` | absent | 29 | absent | 30 |
| `interrupted-recover-races` | absent | 110 | absent | 112 |
| `jitter-makes-repair-crawl` | absent | 40 | absent | 38 |
| `killed-server-loses-restart-button` | absent | 29 | absent | 29 |
| `large-put-stalls-place` | absent | 8 | absent | 8 |
| `late-replicas-change` | absent | 34 | absent | 36 |
| `lead-resumes-before-homes-time` | absent | 88 | absent | 86 |
| `left-out-copy-dropped` | absent | 28 | absent | 29 |
| `list-prints-name-as-two` | absent | 2 | absent | 2 |
| `listing-reserved-prefix-crashes-servers` | absent | 7 | absent | 8 |
| `long-cut-brings-far-copy-home` | absent | 972 | absent | 972 |
| `long-space-name-overflows-replay` | absent | 7 | absent | 8 |
| `mass-expiry-with-transactions-fails-other-spaces` | absent | 98 | absent | 101 |
| `move-gets-no-far-stand-in` | absent | 76 | absent | 75 |
| `new-backup-refuses-old-cluster` | absent | 3 | absent | 3 |
| `new-cluster-joins-old-one` | absent | 59 | absent | 57 |
| `new-space-fails-backups` | absent | 4 | absent | 5 |
| `newcomer-brings-far-copy-home` | absent | 76 | absent | 76 |
| `newcomer-drops-last-copy` | absent | 17 | absent | 18 |
| `old-backup-skips-spaces` | absent | 9 | absent | 9 |
| `old-heir-undeletes` | absent | 45 | absent | 44 |
| `oversized-snapshots-exhaust-server` | absent | 27 | absent | 27 |
| `own-name-advertised-as-loopback` | absent | 46 | absent | 46 |
| `owner-disowns-its-own-lock` | absent | 45 | absent | 45 |
| `owner-unfenced-by-delete` | absent | 4 | absent | 5 |
| `paced-connection-deadlocks` | absent | 6 | absent | 8 |
| `page-tells-write-times-of-forbidden-names` | absent | 5 | absent | 5 |
| `passed-check-unknown-to-watches` | absent | 7 | absent | 9 |
| `passed-over-far-copy-never-joins` | absent | 44 | absent | 44 |
| `place-rate-ignored-for-deletes` | absent | 9 | absent | 9 |
| `place-within-limit-refused-as-too-large` | absent | 29 | absent | 26 |
| `ports-close-before-balancer-notices` | absent | 29 | absent | 26 |
| `preconnected-add-counts-twice` | absent | 39 | absent | 34 |
| `read-only-checks-fill-names` | absent | 25 | absent | 22 |
| `read-only-token-fills-servers` | absent | 44 | absent | 34 |
| `read-page-steps-freeze-server` | absent | 11 | absent | 9 |
| `read-shows-write-that-home-loses` | absent | 10 | absent | 8 |
| `recover-believes-fast-clock` | absent | 17 | absent | 25 |
| `recover-hides-doubts-in-spaces` | absent | 37 | absent | 39 |
| `recover-ignores-known-keeper` | absent | 109 | absent | 113 |
| `recover-lowers-versions` | absent | 75 | absent | 76 |
| `recover-reuses-version` | absent | 14 | absent | 14 |
| `recover-seats-lost-servers` | absent | 14 | absent | 15 |
| `recover-skips-voted-out-far-copy` | absent | 63 | absent | 63 |
| `redis-callers-stay-at-cut-off-server` | absent | 10 | absent | 11 |
| `redis-no-op-skips-far-copy` | absent | 14 | absent | 15 |
| `redis-pattern-denied-in-space` | absent | 3 | absent | 3 |
| `repair-slower-than-last-release` | none | 0 | none |  |
| `replacement-waits-for-retired-region` | SHOWS | 65 | absent | 34 |
| `restarted-heir-undeletes` | absent | 57 | absent | 58 |
| `restore-exits-1-with-unknown-writes` | absent | 53 | absent | 52 |
| `restore-half-creates-spaces` | absent | 7 | absent | 5 |
| `restore-keep-duplicates-moved-objects` | absent | 9 | absent | 9 |
| `restore-shows-torn-transactions` | absent | 23 | absent | 23 |
| `second-recover-undoes-writes` | absent | 30 | absent | 27 |
| `sequenced-watch-exceeds-its-rate` | absent | 19 | absent | 19 |
| `slow-far-copy-never-replaced` | absent | 88 | absent | 87 |
| `small-disk-rebalances-for-ever` | absent | 183 | absent | 170 |
| `snapshot-behind-getmany-goes-backward` | absent | 9 | absent | 7 |
| `snapshot-deadlocks-owner` | absent | 12 | absent | 8 |
| `snapshot-within-limit-refused` | absent | 7 | absent | 4 |
| `snapshotplace-unknown-to-watches` | absent | 12 | absent | 10 |
| `space-of-old-cluster-lists-as-empty` | absent | 6 | absent | 5 |
| `spaces-call-locks-operator-out` | absent | 7 | absent | 5 |
| `stale-name-advertised-for-good` | absent | 42 | absent | 41 |
| `stalled-log-hangs-servers` | absent | 33 | absent | 29 |
| `star-subscription-stays-in-old-space` | absent | 3 | absent | 2 |
| `storm-cuts-slow-handshakes` | absent | 26 | absent | 20 |
| `tokenless-hello-with-steps-takes-memory` | absent | 19 | absent | 18 |
| `unknown-append-undoes-later-put` | absent | 18 | absent | 16 |
| `unknown-commits-hang-client` | absent | 13 | absent | 12 |
| `unordered-commit-watch-goes-backward` | absent | 17 | absent | 16 |
| `unordered-owner-unfenced` | absent | 9 | absent | 8 |
| `update-applied-twice-after-home-lost` | absent | 47 | absent | 45 |
| `update-lands-after-recover` | absent | 61 | absent | 60 |
| `updates-never-recover-from-outage` | absent | 61 | absent | 58 |
| `upgrade-counts-add-twice` | SHOWS | 9 | absent | 13 |
| `visitor-needs-direct-link-to-home` | absent | 43 | absent | 43 |
| `wipe-cleared-before-far-copy-caught-up` | absent | 53 | absent | 50 |
| `word-beside-running-home-never-heals` | absent | 51 | absent | 46 |
| `writes-after-unknown-commit-fail` | absent | 9 | absent | 7 |
