# What the testers found

Testers who hadn't written the code attacked real processes on one busy machine: three the system as it was at `dd8fee8`, three at `3debda7f`, three at `203ea8e5`, three at `1b4b0940`, three at `ba1c847f`, three at `d2f428ce`, one every port at `2e8a774d` and one at `1b4b0940`, and over thirty the fixes as they came.
Every find has a file in [the index of bugs](../bugs/README.md). **Nearly every tester found something, and many finds were caused by a fix.** The latest finds are mostly in the rescue of a shard that has lost its majority, and more are likely there.

## The record of clients' requests

[An outside checker](../../test/storm/README.md) ran servers in network namespaces, under kills, reboots, pauses, cuts, wipes, drains and wrong clocks.

| builds | seeds | lost data or a wrong answer | did not heal |
| --- | --- | --- | --- |
| five, from `dd8fee8` to `2c3dd14a` | 55 | none | 2 |
| `18d7e235` and `fd668fea` | 15 | none | 2 |
| `2fb6ed3b`, with a later change to `restore` | 8 | none | 1 |
| `3debda7f` | 31 | none | 3 |
| `3debda7f`, mixed with `0160ef0` and through restores | 15 | none | 0 |
| `7d3c3b32` | 13 | none | 0 |
| `203ea8e5`, with stuttering servers, crash loops and long outages | 27 | none | 0 |
| `bf32db92` | 16 | none | 0 |
| `6a3e1822` | 32 | none | 0 |
| `1b4b0940` | 26 | none | 0 |
| `ba1c847f` and `c8d87eb0` | 44 | none | 0 |
| the same, with freezes of all servers, aborted drains, returning disks and swapped addresses | 35 | none | 0 |
| `d2f428ce`, most with late volumes, partly restored files or fewer regions | 43 | none | 0 |

In each run that did not heal, rebooted servers waited for a member that had been wiped, and their log said so. That is [the cost of the rule for old disks](../old-disks.md#what-it-costs), and the checker has since learnt to play the operator, and to check backups.
It attacks no token, and uses only the Go client, Redis and HTTP.

Testers have judged all of [the 89 promises](../../test/storm/PROMISES.md) several times. In the last tables, a promise counts as broken if any open bug, or any cost of a fix, is an exception to it.

| build | held | broken | not checked |
| --- | --- | --- | --- |
| `3debda7f` | 49 | 36 | 4 |
| `203ea8e5` | 72 | 14 | 3 |
| `1b4b0940` | 74 | 13 | 2 |
| `ba1c847f` | 70 | 17 | 2 |
| the same, with what other testers found in it | 57 | 30 | 2 |
| `d2f428ce` | 51 | 37 | 1 |

[`dfe4f64f` has its own table](promises-at-dfe4f64f.md).

## Transactions over Redis, HTTP and the command line

A tester who hadn't written them checked `75e63f08`, on one machine. Where two counts are given, the second is after its fixes.

| promise | the record | result |
| --- | --- | --- |
| `EXEC` applies nothing after a watched key has changed, even back again | 8,840 and 3,553 `EXEC`s of `TestWatchesAndSwapsOverRedisThroughFaults`, in its long form: a kill, a pause, a cut and three replacements a run, with eager collection | Held. 2% of untouched watches were refused. With `IfStillAbsent` weakened to `IfAbsent`, the test gave 1,141 errors |
| The same, through a recovery | 40 watches of redis-py, held while two servers of three were lost | The 30 that had changed or expired were refused, and the 10 others applied |
| The same, when the client's server drains | Five stock clients behind a proxy | [Broken by ioredis and `redis-cli`](../bugs/redis-client-carries-on-lost-transaction.md) |
| `SET IFEQ` applies once at most, and never after a refusal | 11,934 and 4,092 tries for a lock in those runs, in both kinds of space | Held |
| A transaction is whole, and applied once at most; an HTTP follower skips nothing | 5,349 and 1,690 transfers of the developer's bank, with kills | Held |
| The same for `theseus commit` and `follow` | 1,113 commits after the fixes, while each server was killed in turn | Held, and none failed |
| A command that fails doesn't stop the others; deletes work when full; idle clients shut nobody out | Real servers for the first, and a mock for the rest. The second was tried again with names exhausted, but not with a full disk | [Broken, and fixed](../bugs/redis-transactions-refused-without-cause.md) |
| A stalled HTTP follower stops no drain | One, that read nothing of 20 MB | The server exited 0 after 8.6 s |
| Mistaken input is refused, with its cause | 35 forms of a saved file by both routes, and 25 typed steps and queries | Held, [but for false conditions](../bugs/guards-dropped-silently.md) |
| With no `WATCH`, a rival only delays a transaction | 24 clients on one key, in three regions | [9 calls failed](../bugs/far-exec-loses-hot-key.md) |

Tokens' rights were only read in the code, beside a run of the developer's test.

## The main path, after reuse and the second loop

A tester who wrote none of it ran the outside check on six shared cores, and read the changes for use after reuse.

| build | runs | lost data or a wrong answer | did not heal |
| --- | --- | --- | --- |
| `155e9681`: TLS, five copies, a home, transactions and three clients; two runs with `-race` | 11 | none | 0 |
| one just before `e4caed3f`, changed so that its second loop parts and rejoins several times a second; six runs with `-race` | 12 | none | [2](../bugs/saved-entries-block-repair.md) |
| `2e1d4b05` | 4 | none | 0 |
| with the fix in `b42957ae`: the two failed seeds, and four runs with the Go load alone; each had a recovery | 6 | none | 0 |

Two more runs never began, as Mono's client couldn't connect in time while four started at once. Seed 55077 also passed once without the fix, so its later pass proves little.
No race was reported. Racing servers that were offered 12,000 calls a second served 138, and that history was atomic too. The pools' memory was only read, not measured.

**Older disks.** `TestUpgrade` lost nothing from `c008a149` or `a7246072`, in three runs each. But seed 0 first failed with both: calls outlived their deadlines by up to 3.2 s, beside three outside checks on the same cores.
Unrelated calls ended in the same instants, as in a starved process. With less beside it, they were at most 0.37 s and 0.03 s late, and a profile showed no spinning.

**`Transact`.** Reading found [a hang](../bugs/transact-waits-for-itself.md) and [a starved commit](../bugs/claims-starve-wide-write.md). Then 18 watching Go clients contended for six pairs of names, through six kills and two pauses. A third of them dawdled or gave up at random.
No function saw a torn pair, a wrong time to live or an older version, and 687 first tries came from a watch. All 934 patient calls succeeded, the slowest in 10.4 s, and so did 319 wide commits. That check was not kept.

## Promises that are weaker than they were

A reviewer compared the documents at `039dcfcc` with those at `0160ef0`, and with [the saved list](../../test/storm/PROMISES.md). The first six rows were added later. Many of these exceptions were true then too, but unknown.
*Open* is a bug. *Cost* is the recorded price of a fix for lost data or a wrong answer, unless it says otherwise. *Impossible* means that the reviewer agrees that no system could keep the promise.

| promises | the exception | kind |
| --- | --- | --- |
| P62, P63 | A lost shard's last writes can go if the only other server is [a former member](../bugs/former-member-refuses-last-copy.md), or [a successor that has restarted while behind](../bugs/restarted-successor-stays-behind.md) | open |
| P45 | A dark region's copies [are not made again](../bugs/dark-region-wait-starts-again.md) while the other servers keep being replaced, restarted or paused | open |
| P2, P16 | With a lead, a server that `recover` gave up [can take the clock forward](../bugs/recovery-by-fast-clock-wins.md) | open |
| P23, P38 | One client's concurrent reads of a busy place [can time out](../bugs/getplace-calls-starve-each-other.md) | open |
| P14, P18 | One clock that is under a second wrong, and cold starts, can leave [the cluster clock](../clocks.md) up to a second behind | cost |
| P52 | An upgrade from a build with no witness [waits for every member](../bugs/upgrade-trusts-slightly-old-disk.md), unless the operator vouches for the disk | cost |
| P54, P62 | After a recovery, an object whose last copy [can't be read](../bugs/bad-sector-stops-rescue.md) fails until it is written, and so may one with [two heirs](../bugs/two-heirs-retract-acknowledged-write.md) | cost |
| P54 | After reboots, a damaged write that never finished [is not retracted](../bugs/lone-damaged-write-after-power-cut.md). No rule for recovery can do it, but another write protocol could | open |
| P18, P19 | With a lead, [the clock can go back](../bugs/lead-unsettled-line-turns-clock-back.md) | open |
| P15 | Deletes are late [beside a member that missed the puts](../bugs/expiry-slow-beside-lagging-member.md) | open |
| P38, P39 | Writes can end as unknown after [two missed handovers](../bugs/sleeper-with-seat-forgets-votes.md) | open |
| P38, P39 | So they can after [a sleep in a joint view](../bugs/sleeper-in-joint-view-forgets-votes.md). [A backlog of over 16 MiB](../bugs/backlog-over-bytes-or-rate-refused.md) is refused in part | open |
| B5, P32, P34, P42, P45, P47, P48, P61, P78 | A rebooted server, or a new pod, [waits for every member](../old-disks.md#what-it-costs). Beside a dead member or a dark region, or after a power cut that costs a disk, that may need an operator | cost |
| P47 | A disk that has caught up can [still be set aside late](../bugs/caught-up-disk-refused-late.md), since it may be a twin. To its shards that is a death | open |
| P14, P15, P18, P19, P34, P60 | While [the time is in doubt](../bugs/clock-doubt-stops-healthy-shards.md), objects with a time to live are unavailable and none expires, even in a shard with its majority. Other updates wait 4 s. It may need an operator | cost |
| P10, P38 | An update after its client's lost put [may wait for every member](../bugs/client-lost-put-undoes-update.md). It isn't proven that a quorum can't do | cost |
| P6, P22, P38 | Writes and events [wait for a `GetMany`](../bugs/client-getmany-behind-later-call.md), and fail with it if another of its objects has no quorum. They may also [wait for a place](../bugs/client-watch-starves-place.md) | cost |
| P25, P38 | A listing may fail if its client [keeps showing new names](../bugs/client-long-listing-lacks-new-name.md), or with [one member down and one behind](../bugs/listing-reads-all-values.md) or [full](../bugs/listing-stalls-at-full-member.md) | cost |
| B5, P42, P43 | A handover [waits without limit](../bugs/store-bad-sector-crash-loop.md) for a value that gives I/O errors, and up to 90 s, not 30, for a damaged one | cost |
| P66 | A restore needs an administrator's token and every member, or else `--allow-lower-versions` | cost |
| P57 | A sector in the log's tail that [fails five starts](../bugs/store-bad-sector-in-tail.md) counts as damage, and the disk is set aside | cost, of ending a hang |
| P63 | A nearly full server [deletes a set-aside disk](../bugs/store-set-aside-blocks-writes.md) once a majority has its objects, and not all copies | cost, of ending a hang |
| P71 | A subject may have [four times its `bytes`](../bugs/ops-redis-long-pipeline.md) in Redis pipelines, and 64 more HTTP connections for one request each | cost, of ending a hang |
| P62 | `recover` [leaves out an object in doubt](../bugs/recover-undeletes-just-updated.md), and saves and names it. A new field on the disk would settle most such cases | impossible, in this format |
| P14, P16, P18 | [No rule can tell](../clocks.md#what-no-rule-can-do) a majority of wrong clocks that agree, or a timer that is a few seconds off. With a lead, [an outage isn't counted](../bugs/lead-clock-goes-back.md), and clocks that are set right during one can turn the time back | impossible |
| B9, P49 | A sleeper that takes over 10 s to find the cluster tries a retired server every 10 s, as it can't tell that from a firewall | impossible |
| P28 | A Redis pipeline of [over 64 MiB](../bugs/ops-redis-long-pipeline.md) that is written before it is read is cut off. Some limit must exist | impossible |
| P52, P62 | Older builds lack the new protections, so those hold only once an upgrade has ended. Their `recover` may miss values on a later build's disks | impossible |

These look like exceptions, but take nothing from the list. The limits on [a listing's own new names](../bugs/client-long-listing-lacks-new-name.md) and on remembered unknown writes bound promises that are new.
TypeScript's `expiresAt` and C#'s `Expires` [can be late](../bugs/backup-stretches-expiry.md), but were always given as "about when". A busy server puts off storing an expiry only while no client can tell.
[`/v1/members` is not metered](../security.md), and a flood of it failed no call.

## Transactions and logs in the three clients

A tester who had written none of it checked [P79 to P86](../../test/storm/PROMISES.md) with `test/storm/headsets`, on four shared cores.

| build | seeds | servers | a check failed |
| --- | --- | --- | --- |
| about `6164b6c9` | 1 to 4 | 3 | none |
| with the first three fixes below | 5 to 14 | 6 | 4 seeds, by a fault of the drivers |
| the same servers, with the drivers mended | 5 to 18 | 6 | none |
| `28471440`, with TLS, tokens of 12 s and a home that moves | 21 to 24 | 6 | none |
| `75e63f08` | 33 to 38 | 3 | none |

In the last 24 runs the three clients made 308,000 calls, of which 27,500 ended as unknown. They were cut off, frozen or busy 243 times.

The four failures were objects that seemed to go backward. Three times, TypeScript's driver printed a batch at the end of a pause, though it had been given it before.
Once, C#'s printed an event 0.8 ms after a newer answer. It printed those from two threads, which we take to be the cause. Both now print in the order that the application sees, and the check is unchanged.

Two bugs were planted for one run. A C# watch that ignores whole batches was caught. A TypeScript client that forgets its unknown commits was not, so the check is weak on requests that arrive late.

| find | how |
| --- | --- |
| [A backup tore an object from its new log](../bugs/backup-tears-new-log.md) | reading, and then a test |
| [A restore skipped a log that had just been deleted](../bugs/restore-skips-deleted-log.md) | the same |
| [A follower slept through a restore](../bugs/follower-sleeps-through-restore.md) | the same |
| [A trimmed follower never resumed](../bugs/trimmed-follower-never-resumes.md) | the notes of a run that passed |
| [A wide `GetMany` outran its token, and filled a thin link](../bugs/getmany-outruns-token.md) | an ordinary token, and a link of 1 Mbit/s |
| [A large place had no backup with an ordinary token](../bugs/large-snapshot-outruns-token.md) | an ordinary token |

These held, in one run each: a listing of 30,000 names and a backup of 16 logs at 1 Mbit/s; a backup of a log of 30,000 entries in a busy place, whose restore was killed, refused, finished with `keep` and repeated with `overwrite`;
and versions after a restore into a space with only an overdue object, a tombstone or a failed condition. `a7246072` refused that backup before it wrote anything.

`Transact` met cuts only in Go. No listing was of more than 30,000 names, and none of those met a fault. In one run of seed 13 a drain ended about a minute after the last fault, and nobody has looked why.

## Seen once, and not explained

- `TestOwnership/go`: on overloaded cores, the paused client said nothing after it was resumed. It then passed 96 times running, and 180 times beside busy loops.
  Forty Go owners that were paused 9,400 times at random moments all answered. The test now says, if it fails, whether the process is stuck, stopped or dead.
- `TestRestartsCloseTogetherFailNoOperation`, in its long form and under heavy load, left three writes unknown. It then passed ten times. [A likely cause is fixed](../bugs/core-vote-log-handed-on-once.md).
- A peer logged that it had refused an old disk, about a server that had only rebooted.
- At 8,000 adds a second on overloaded cores, a death or a pause left up to 1,484 adds unknown. The totals were right.
- Twice, at `203ea8e5` and `6a3e1822` (seed 9821), the outside check's restore into a new cluster stalled on oversubscribed cores, and exited 4 with the names of its unknown writes. The same backups were restored on idle cores.
- `TestABackupKeepsExpiry`, `TestHeadset`, `TestThreeTimesCapacityIsRefusedAndThenForgotten` and `TestRestartsCloseTogetherFailNoOperation` each failed once on saturated cores. In the last, two TypeScript puts outlived their deadline.
- `TestWatchesSurviveAChangeOfNetwork` failed in one run of 14, on saturated cores: its client didn't go back to its own server within 40 s.
- While the host took 30% of the CPU, `TestAServerThatIsCutOffFromItsPeersFailsNoCall`, `TestABackupKeepsExpiry`, `TestAnOperatorsDay` and `TestObjectsExpireOnTimeThroughFaults` each failed once at `d2f428ce`, and then passed.
- Before [a fix of the handoff](../bugs/updates-restart-handoff.md), one recovery read back 197 of 200 objects, with no clients. Four later runs found all.

## Whole places, and `forget`

By a tester who wrote none of [the proof](../whole-places.md). Three bugs were shown on real processes, each with a server that a recovery had given up:
[`forget` merged its copy](../bugs/forget-merges-given-up-copy.md), [it kept a seat among five](../bugs/given-up-server-keeps-seat.md), and [it dropped its log entries](../bugs/given-up-log-entries-not-saved.md).

Twelve clients then traded unevenly in eight places of four shards, over three emulated regions. Each commit moved gold, deleted and put an object, and appended an entry. Afterwards each served place had to equal the replay of its log,
no entry could be skipped or changed, and a follower beyond the end had to be told. The last three scenes also required every acknowledged commit. All ran after the first two fixes, and six of each scene after the third.

| scene | runs | with a shard held back | torn, changed or lost |
| --- | --- | --- | --- |
| two of three lost while the third catches up | 20 | 8 of the last 14 | 0 |
| three of five lost during a drain and a catch-up | 12 | 0 of the last 6 | 0 |
| one lost, and one set aside with a fifth of its log zeroed; in some, the third was down or is lost too | 22 | 16 | 0 |
| `forget`, with one destroyed, one rebooted and one behind | 12 | 0 | 0 |
| the same, after a rollback | 12 | 0 | 0 |
| a home lost within 2.5 s of its far servers' restart or reboot | 12 | 1 | 0 |

Six more runs rolled a disk back beside a loss. In five, no peer that was left had seen it further on, so it stayed a member, and `recover` rightly refused to give it up.

- In the held run of the last scene, the far server had rebooted under a second before the loss, and was still catching up. That was not traced further.
- A damaged disk with later writes is merged into a survivor even if that was whole. The whole, older state can't be had again.
- With one disk destroyed and another gone back, `forget` still demands no proof. That is a majority, which [can't be detected](../../docs/conditions.md#a-disk-that-has-gone-back-in-time).

**The simulator** ran 2,000 seeds of `TestNoRecoveryServesPartOfATransaction`, half with logs. They served 2,262 places, all whole, and held back 104 that were torn. In 1,000 of them the faults that spoil disks were switched on, for which the scene isn't made, and 14 of those ended early.
Eleven named a server that was running. Three restarted a stale twin, which the oracle of old disks doesn't expect.

**A large shard,** on four shared cores. With 200,000 names, `recover` took 0.6 s. With a million in one place, near a server's limit, it took 4.2 s, and one `status` call waited 2.3 s.
The proof now walks sorted lists, where it built a map. Two runs then took 3.0 and 4.2 s, and the longest waits were 0.66 and 0.81 s. That may still get the server voted out of its other shards for a moment.

**A downgrade,** with `a7246072` itself. A server that was upgraded alone went back. After all three had served, it refused each disk, and this release opened them again with the same totals.

## Leads that nobody has followed

These come from reading the code, unless they give a count.

- A set-aside disk may not hand on a saved version that only it has. A version that is handed on loses its time to live. One with a name of over 900 bytes that is saved twice may not count as saved.
- If a bad sector hides a whole commit of a set-aside disk, only that server's log says so (seen with real servers). `recover` doesn't, and `status` calls the data safe.
- Three or more heirs of a recovery may have [the mistake of two](../bugs/two-heirs-retract-acknowledged-write.md).
- A member that returns after a restore, from a snapshot or after its stand-in's mark has cleared, may bring tombstones that lower versions.
- A place's mirror may show an overdue value if a slow read arrives just after its time. A Go put with no deadline may wait 20 s for a place, not 5.
- A TypeScript owner's put may be sent after its deadline. Failed reads use up `ListPage`'s passes.
- With every disk syncing in 1.2 s, up to 1% of puts end as unknown.
- Cutting one server off for about 2 s failed up to 8 Go calls, in 3 of 65 cuts. Repeated [alarms](../bugs/client-alarms-outgrow-the-deadline.md) may explain one. After that fix, 95 cuts left one delete unknown, with the tests' eager collection of tombstones on.
- A flood of failing updates slowly uses up a full coordinator's reserve.
- Objects that are deleted or updated just after `recover` can get their old values saved under `lost+found/`, though nothing was lost.
- A client whose stable name lists one server doesn't try another that failed it in the last 8 s.
- `status` may exit 0 while TCP is cut and gossip isn't.
- An interrupted `recover` goes on for up to a minute. A race with a second one was tried only once.
- A TypeScript listing whose loop awaits another listing may [race a delete](../bugs/ts-listing-races-delete.md). So may a Go listing, with a delete in another goroutine; that didn't show in 12,946 names.
- With 65,536 shards, a restarted server had not caught up within a minute, so `restart --all` may time out.
- Once each: a first `init` said "already initialised"; a place's watcher heard of expiries 5 s late after an outage; `credentials check` beside a paused server gave the old revision for two others.

## The repeat after the last fixes

The outside check of the main path was run again at `9407b011`, with 19 new seeds from 56000, beside a soak at low priority. They covered TLS, five copies, homes, transactions, logs and all three clients.
Eighteen held, over 899,000 calls, and so did the upgrades from `c008a149` and `a7246072`. No seed showed a loss, a wrong answer or a race.

**Seed 56037 broke the promises of progress.** It had three servers under the race detector, and a space with transactions. One disk was wiped, and the other two members were rebooted before it had been replaced.
The check's operator ended their wait with `recover`, which could not prove the places whole, and held all four shards back. That operator never passes `--accept-partial-transactions`, so they stayed so, and two drains with them.
Whether the places were really torn was not looked into. Neither the check nor the product was changed, and the seed was not run again.
