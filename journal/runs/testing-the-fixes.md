# Testing the fixes that followed `423a2fdf`

A tester who wrote none of them read each change as it was merged, and aimed at where it meets other features. That took about 100 minutes, on three cores of a busy machine.
Every find was shown on unchanged programs, each server in a network namespace of its own. The scripts were throwaway ones, and are not kept here.

## Finds

Each of the five was brought by a fix, and was found by reading that. None showed at `423a2fdf`, except that one of two rival spaces vanished there too.

| brought by | what happened | runs | then |
| --- | --- | --- | --- |
| `f4ab4a28` | **Lost data.** Six servers were cut in two, and each half recovered and took puts. `--give-way` then dropped 13 or 14 of the losing side's 30 new objects, with no copy under `lost+found/`. If each side had made a space meanwhile, the loser's vanished | 3 of 3; the space, 1 of 1 | Fixed by `29c0a7a5`: all 30 are served or saved, in 2 runs of 2. **With a new space on each side it is [still open](../../docs/known-issues.md):** in one run the chosen side then had no majority in 8 shards of 18, and the other's values were served |
| `cf026513` | **Lost data.** Two homes each recovered only the default space during a cut. All halted at the heal, and the wipe that `status` advised cost the other home's space all of its 50 puts | 2 of 2 | Fixed by `f4ab4a28`: 50 of 50 are left |
| `ce2e1f10` | A set-aside disk with one large shard and some small ones made every space refuse new names, with no end. It had ended by itself after 35 s | 3 of 3 | Fixed by `5806ec31`: puts go on, and a new server ends the wait |
| `595b1a31` | In a cluster that had ever been recovered, six kills some seconds apart failed 20 to 26 adds | 3 of 3 | Fixed by `380ba9f8`: none fails |
| `ce7bc2b5` | With new connections into a region dropped, its server's drain never ended | 1 of 1 | Fixed by `5d0676e2`, by its author's run of the same plan |

Both losses lay in the operator's way out of a new wait, and not in the wait. So follow what `status` prints to the end, and then count the data.

## What held

| aimed at | on | what was done |
| --- | --- | --- |
| [The storm](../../test/storm/README.md) | `ae240a27` to `7507a57d` | 39 seeds of every kind, some with homes or transactions: 4.2 million calls in 50 minutes. In 12, servers began as either release, and could be upgraded at each start. No promise broke |
| HTTP writes with an id | `ff1a0ea2`, `7f6e58ac` | 23,000 copies, resent to any server for up to 35 s, in three kinds of space, under 40 kills, freezes, cuts, replacements and stops of all. No add counted twice, and no put undid a later one |
| Recoveries that know of each other | `b9c2fa47`, `7f6e58ac` | 27 in four clusters, at up to three servers at once, with returning servers and restarts of all. One cluster mixed both releases. No value was lost or stale |
| A dark home's warning | `3d260ebe` | It stayed in `status`, `recover` and the metric through eleven steps: moves, `replicas`, `forget`, a partial `recover`, and new or restarted servers |
| Visitors that reach only the far copy | the same | 6,000 reads of places in four kinds of space were all fresh. Through a far copy of `423a2fdf`, those without transactions were refused |
| C# on a game's thread | `a93e1893` | 24 games of 14 s mixed eight ways to call with two kinds of watch, and long frames. No counter fell |
| Stamps of the time | `380ba9f8` | 69 freezes and kills under 290,000 puts with a time to live. None failed, or was called misdated |
| Cold starts with skewed clocks | `e6a6be06` | In 43 outages a lock never lost time |
| Load balancers | `a93e1893` | `restart --all` behind checks every 2 s and 10 s failed none of 4,200 calls |
| An undialable spare | `2ddd0dfe` | One restart took 0.8 s, as before. A restart of all took 5.7 s, where it had taken 0.9 |

At `da7d761d`, the outside testers' seven scripts for lost data, wrong answers and shards that stay down all found their bugs absent, in one run each.

## Seen, and not followed

- **A needless rival, once.** A recovery's only survivor ran `423a2fdf`, which keeps no list of recoveries. Servers that had slept since an earlier one then returned as rivals, and yielded.
- **`recover` in a loop at several servers never ends,** since each command ends the others. In one such run a recovered shard also stayed at one member for a minute while a loop went on.
- **The time stayed in doubt** after a cold start with one wrong clock, and two that were 0.3 or 0.6 s apart. It did so at `423a2fdf` too. The run of cold starts ended there.
- **One storm has no verdict.** In seed 205 of `7f6e58ac`, with transactions and both releases, a wipe beside a power cut made its operator run `recover`. That held places back, which the storm never releases. It was stopped before its check, to free the cores.
- By reading, `copy-back` takes a saved object whose own name begins with `in-doubt/` for one without that prefix.

## The four bugs that were said to have no fix

[The unanswered write](../bugs/unanswered-write-undoes-later.md), [the damaged lone write](../bugs/lone-write-damaged-beyond-parity.md) and [the live object in doubt](../bugs/recover-leaves-live-object-in-doubt.md) hold, with the corrections in their entries.
[The last commit's bad sector](../bugs/bad-sector-hides-last-commit.md) did not, and was fixed.

## Not tested

- **Read, and not run but for their own tests:** disks with no record, the last commit's echo, damaged values on a set-aside disk, `copy-back`, the restore's check, buckets, the controller, old kernels, the grace of handshakes, and the closing of connections at a server that is cut off.
- **Only under the storm:** joining, the search at a restart, refused shards, small disks, the pace of failover and of expiry, and the changes for speed up to `7507a57d`. Most of the last were not read.
- Stopped clocks can't be staged on a real process. The TypeScript client ran only in the outside testers' scripts.
