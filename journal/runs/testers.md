# What the testers found

Testers who hadn't written the code attacked real processes on one busy machine: three the system as it was at `dd8fee8`, three at `3debda7f`, three at `203ea8e5`, three at `1b4b0940`, three at `ba1c847f`, three at `d2f428ce`, one every port at `2e8a774d` and one at `1b4b0940`, and over thirty the fixes as they came.
Every find has a file in [the index of bugs](../bugs/README.md). **Nearly every tester found something, and many finds were caused by a fix.** The latest finds are mostly in the rescue of a shard that has lost its majority, and more are likely there.

A later tester tried [tokens, logs and merged calls](tokens-logs-and-merges.md).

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

[The last build has its own table](../../results/promises.md).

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

## Leads that nobody has followed

These come from reading the code, unless they give a count.

- Once in 76 runs, in a space with transactions, a Go get showed a put 0.4 s after its client's next put had returned. The calls were unawaited and took effect in order. The later put may pass `isHolding` just before a barrier holds the earlier answers; 18,000 aimed rounds didn't show it.
- `awaitOlder`, in Go and TypeScript, has no deadline. `answerRefused` may let a chain of writes to one key go on after a hidden close.
- `theseus drain` took 16 s to report a short drain, and a tiny restore into a loaded cluster as long.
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
