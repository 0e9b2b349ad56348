# Runs behind the decisions

The journal's entries cite these. Each is true of the commit that it names. [The current results](../../results/README.md) are elsewhere.

## Correctness

| | |
| --- | --- |
| [outside-check-of-0.5](outside-check-of-0.5.md) | three clients and real power cuts, what they found, and a second reading of changed tests |
| [outside-check](outside-check.md) | the promises, checked under faults through the public interfaces alone |
| [new-user](new-user.md) | the README, the guide and the operating steps, from a clean clone, with old and new clients |
| [upgrades](upgrades.md) | old disks, backups and clients against 0.5, upgrades under load, and the documents again |
| [testers](testers.md) | attacks on the system up to `c008a149`, the promises that became weaker, and the leads that were left |
| [testing-the-fixes](testing-the-fixes.md) | attempts to break the fixes that followed `423a2fdf`, and five bugs that those had brought |
| [attack-after-d2bf2791](attack-after-d2bf2791.md) | attempts to break logs, transactions, hand-backs, offers and pulls, and the two bugs that showed |
| [changed-tests-after-d2bf2791](changed-tests-after-d2bf2791.md) | a second reading of the tests and oracles that changed after `d2bf2791` |
| [changed-tests-after-423a2fdf](changed-tests-after-423a2fdf.md) | a second reading of every test, oracle and planted bug that changed after `423a2fdf` |
| [attack-on-the-changes-for-speed](attack-on-the-changes-for-speed.md) | reuse, held chunks and values sent ahead, under faults, around `567090cb` |
| [replacements-7c20c974](replacements-7c20c974.md) | cheap disks, the large move and deaths, each in turn with `423a2fdf` |
| [homes-and-rooms](homes-and-rooms.md) | earlier runs of homes, one of them on a starved machine; small rooms; hot writes |
| [three-servers-2f22c6a](three-servers-2f22c6a.md) | the event loop against `417efe0`, the skeleton and etcd |
| [replacements-3541c66e](replacements-3541c66e.md) | replacements and a death on a quiet machine, and what had changed by `7c20c974` |
| [replacements-8b239935](replacements-8b239935.md) | cheap disks, a tenth of the large move and a death, with a stalled disk and a starved machine among the runs |
| [quarter-on-machines](quarter-on-machines.md) | fifteen servers on machines of their own, in turn with `423a2fdf` and the skeleton |
| [cost-of-the-fixes](cost-of-the-fixes.md) | the speed of `dfe4f64f` against `0160ef0`, and the three hard cases |
| [sick-servers](sick-servers.md) | slow servers and slow regions at `1339aeef`, before clients left a slow region |
| [soaks](soaks.md) | millions of seeds in the simulator, and those that failed |
| [reproducers](reproducers.md) | each of the testers' scripts, on two builds |
| [ci](ci.md) | every run of CI with the first schedule, and what failed in it |

## One event loop and one log

`417efe0` is the last build without them.

| | |
| --- | --- |
| [all-workloads](all-workloads.md) | the standard workloads at a small scale, against `417efe0`, and what got worse |
| [loop-and-rollout](loop-and-rollout.md) | the cost of an operation on three servers; ten minutes of fast replacements |
| [log](log.md) | the store alone, against Pebble |

## Earlier designs

These builds had goroutines for each connection, and kept their data in Pebble. Their CPU, memory and tails say little about later ones.

| | |
| --- | --- |
| [full-size-64e18f3](full-size-64e18f3.md) | Driftline on sixty machines; the whole fleet replaced; five copies |
| [sixty-servers](sixty-servers.md) | earlier runs at that size, before writes were retried |
| [side-by-side-df64802](side-by-side-df64802.md), [side-by-side](side-by-side.md) | against etcd and earlier builds, on one quiet machine |
| [one-machine](one-machine.md) | the first comparison with etcd, on each speed target |
| [baseline](baseline.md) | the first version, whose writes took two round trips |
| [narrow-placement](narrow-placement.md), [balance](balance.md), [late-drains](late-drains.md) | placement, random deaths, and drains of five copies |
| [busy-servers](busy-servers.md) | bursts beyond capacity, and one slow server |
| [routing](routing.md) | clients that are relayed, that follow a place, and that route |
| [redis](redis.md) | pipelines, and Redis's own tests |
| [full-size](full-size.md) | Driftline, the large move and 600 servers, on separate machines |
| [full-size-2f22c6a](full-size-2f22c6a.md) | an earlier build on sixty machines: the whole fleet replaced, five copies, a cut |
| [testing-after-50514f07](testing-after-50514f07.md) | seven testers of the fixes that followed 50514f07: finds, leads, and changed tests |
