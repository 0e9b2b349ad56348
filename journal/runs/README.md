# Runs behind the decisions

The journal's entries cite these. Each is true of the commit that it names. [The current results](../../results/README.md) are elsewhere.

## Correctness

| | |
| --- | --- |
| [outside-check](outside-check.md) | the promises, checked under faults through the public interfaces alone |
| [testers](testers.md) | attacks on the system up to `c008a149`, the promises that became weaker, and the leads that were left |
| [new-user](new-user.md) | the documents followed from a clean clone; old programs, disks and backups on `9ce92ed0` |
| [promises-at-dfe4f64f](promises-at-dfe4f64f.md), [storm-at-b5930c5f](storm-at-b5930c5f.md) | a verdict on each of the first 89 promises, and 44 seeds of the outside check |
| [repeated-recoveries](repeated-recoveries.md) | how the check of repeated recoveries was made, and where it was wrong |
| [cost-of-the-fixes](cost-of-the-fixes.md) | the speed of `dfe4f64f` against `0160ef0`, and the three hard cases |
| [sick-servers](sick-servers.md) | slow servers and slow regions at `1339aeef`, before clients left a slow region |
| [logs-on-servers](logs-on-servers.md) | logs under faults, crowds, tight tokens, and full or damaged disks |
| [soaks](soaks.md) | millions of seeds in the simulator, and those that failed |
| [ci](ci.md) | every run of CI with the first schedule, and what failed in it |

## Earlier series of the current results

| | |
| --- | --- |
| [replacements](replacements.md) | nine servers through churn, `ae3ec33e` against `c008a149` |
| [three-servers](three-servers.md) | `ae3ec33e` at rising rates; `2f22c6a` against `417efe0`, the skeleton and etcd |
| [one-region](one-region.md) | `fcd8891f` against etcd |
| [market](market.md) | eight runs of trades and chat |

## Single features

These have not been measured again on the present build.

| | |
| --- | --- |
| [stand-ins](stand-ins.md) | the time from a death until another server can be lost |
| [updates](updates.md) | counters and compare-and-swap, against etcd |
| [expiry](expiry.md) | 2,000 short-lived objects a second; 100,000 that expire together |
| [surges](surges.md) | a crowd of connections; overload during replacements; a tenth of Driftline on one machine |
| [large-fleets-and-churn](large-fleets-and-churn.md) | 600 servers, and an hour of replacements |

## One event loop and one log

`417efe0` is the last build without them.

| | |
| --- | --- |
| [full-size-2f22c6a](full-size-2f22c6a.md) | sixty machines: Driftline, the whole fleet replaced, five copies, a cut |
| [quarter-fleet](quarter-fleet.md) | fifteen machines, against the skeleton: calm, replacements, a crowd of connections, a cut |
| [all-workloads](all-workloads.md) | the standard workloads at a small scale, against `417efe0`, and what got worse |
| [loop-and-rollout](loop-and-rollout.md) | the cost of an operation on three servers; ten minutes of fast replacements |
| [by-rate](by-rate.md) | three servers at rising rates, `eeded0d2` against `a7246072` |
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
