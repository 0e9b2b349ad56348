# Bugs since `0160ef0`

Each has a file of its own. They are in the order of harm, with the open ones first. Earlier bugs are in [bugs.md](bugs.md).

## Lost data

| state | bug | found by |
| --- | --- | --- |
| **open** | [With a lead, servers that restart twice take the later time of one that ran on alone](bug-clock-lead-survivor-steps-time.md) | a tester of the fixes |
| **open** | [After a power cut, a damaged write that was never acknowledged displaces the acknowledged value](bug-lone-damaged-write-after-power-cut.md) | a tester of the fixes |
| fixed | [Two fast servers of nine that started first set the clock of all](bug-clock-fast-pair-takes-cluster.md) | the outside review |
| fixed | [With two servers up, the later cluster clock won](bug-clock-later-of-two-wins.md) | the outside review |
| fixed | [A fast region that was cut off deleted everything with a time to live](bug-clock-minority-cut-expires-early.md) | the outside review |
| fixed | [One slow clock after a power cut expired objects early, and gave a lock two holders](bug-clock-one-slow-expires-early.md) | the outside review |
| fixed | [One slow clock turned the cluster clock back, and an add of 1 to 100 gave 1](bug-clock-one-slow-turns-clock-back.md) | the outside review |
| fixed | [Retiring a server let one region's fast clocks delete objects](bug-clock-region-gains-seats.md) | the outside review |
| fixed | [Objects that a headset created made clean drains lose other people's](bug-core-digest-cancelled-loses-objects.md) | the outside review |
| fixed | [`drain` said "can be wiped" of a server that had started again](bug-drain-clears-restarted-server.md) | the outside review |
| fixed | [A sweep that a wrong clock had hastened went ahead after the clock was set right](bug-hastened-sweep-outlives-doubt.md) | a tester of the fixes |
| fixed | [Lowering the chart's `servers` stopped all the surplus pods at once](bug-helm-scales-down-at-once.md) | the outside review |
| fixed | [One flipped bit in an unacknowledged write displaced the acknowledged value for good](bug-known-lone-damaged-write.md) | the outside review |
| fixed | [An old disk beside a paused peer lost an acknowledged write](bug-known-old-disk-paused-peer.md) | the outside review |
| fixed | [`recover` started shards empty while the server with their last copies was paused, and that server then deleted them](bug-known-recover-drops-orphan.md) | the outside review |
| fixed | [With a lead, a cold start stepped to the time that a lone survivor had saved](bug-lead-cold-start-takes-latest-floor.md) | a tester of the fixes |
| fixed | [With a lead, a server that ran on behind a cut disputed the time, and could win](bug-lead-cut-splits-clocks.md) | a tester of the fixes |
| fixed | [A later saved time split a cluster clock that had a lead](bug-lead-splits-saved-times.md) | a tester of the fixes |
| fixed | [Without persistence, a plain `helm upgrade` lost data](bug-ops-helm-rollout-loses-data.md) | the outside review |
| fixed | [A resumed HTTP upload replaced the value with its last part](bug-ops-http-partial-put.md) | the outside review |
| fixed | [The `init` that `status` advised deleted the last copy of the data](bug-ops-init-deletes-set-aside.md) | the outside review |
| fixed | [A Redis client that was set to database 1 overwrote database 0](bug-ops-redis-select-ignored.md) | the outside review |
| fixed | [`restore --existing keep` overwrote acknowledged writes](bug-ops-restore-keep-overwrites.md) | the outside review |
| fixed | [`status` cleared for wiping the only readable copy of a write](bug-ops-wipe-last-value.md) | the outside review |
| fixed | [`status` cleared for wiping any id that it had never heard of](bug-ops-wipe-unknown-id.md) | the outside review |
| fixed | [A dead server's clock still voted, so one fast clock deleted objects](bug-outside-dead-clock-votes.md) | the outside review |
| fixed | [Read errors that passed, during a drain, lost confirmed data](bug-passing-eio-drain-loses-data.md) | a tester of the fixes |
| fixed | [A server that was paused dated locks up to a second early](bug-pause-dates-locks-early.md) | a tester of the fixes |
| fixed | [`recover` threw away the only readable copy of a value](bug-recover-drops-readable-copy.md) | a tester of the operator's tools |
| fixed | [An early `recover` ended a wait without merging the set-aside disk](bug-recover-early-skips-set-aside.md) | a tester of the fixes |
| fixed | [A second `recover` skipped data that a drain had handed on since the first](bug-recover-retry-skips-merge.md) | a tester of the operator's tools |
| fixed | [`recover` started shards empty beside a running server that had all their data](bug-recover-stale-census.md) | a tester of the operator's tools |
| fixed | [`restore --existing overwrite` counted writes that never happened](bug-restore-hides-unknown.md) | a tester of the operator's tools |
| fixed | [A headset's writes under its own prefix made handovers drop other users' objects](bug-security-digest-cancels.md) | the outside review |
| fixed | [A set-aside disk was deleted with the only readable copy of a value](bug-set-aside-last-value.md) | the outside review |
| fixed | [A clock that was 0.9 s slow gave a lock two holders](bug-slightly-slow-clock-expires-early.md) | a tester of the fixes |
| fixed | [A cold start made up the cluster clock's lag in one step](bug-slow-lag-jumps-at-restart.md) | a tester of the fixes |
| fixed | [After an interrupted first start, a power cut made a server delete its data](bug-store-identity-not-synced.md) | the outside review |
| fixed | [A torn page could destroy a commit that had been acknowledged](bug-store-torn-page.md) | the outside review |
| fixed | [A stopped server with the last copies was cleared for wiping after a recovery](bug-wipe-clears-stopped-keeper.md) | a tester of the fixes |

## Wrong answer

| state | bug | found by |
| --- | --- | --- |
| **open** | [A put that was lost for over 10 s can undo its own client's later update](bug-client-lost-put-undoes-update.md) | a tester of the fixes |
| **open** | [A restore lowers the versions of names that were just used in the new cluster](bug-restore-lowers-used-names.md) | a tester of the fixes |
| fixed | [An old disk overlooked a version that no member could read](bug-catch-up-ignores-unreadable-tag.md) | a tester of the fixes |
| fixed | [Merged adds hid an overflow](bug-client-merged-overflow.md) | the outside review |
| fixed | [An owner's put had no deadline, and an owner heard of its loss late](bug-client-own-deadlines.md) | the outside review |
| fixed | [Own said "unavailable" after it had taken effect](bug-client-own-unavailable.md) | the outside review |
| fixed | [A place's watch showed older values than its client had read](bug-client-place-goes-back.md) | the outside review |
| fixed | [In TypeScript, an add that was answered without a total returned 0](bug-client-ts-add-without-total.md) | the outside review |
| fixed | [In TypeScript, a value's text lost a leading byte-order mark](bug-client-ts-text-drops-bom.md) | a tester of the clients |
| fixed | [A watch brought back an object that GetPlace had shown to be gone](bug-client-watch-after-getplace.md) | the outside review |
| fixed | [A watch could be older than a listing, and a listing older than a get](bug-client-watch-after-listing.md) | the outside review |
| fixed | [A former member's late value was read, and a create still won](bug-core-late-store-under-a-create.md) | the outside review |
| fixed | [A late verdict made a put's coordinator store its value under a create](bug-core-late-verdict-under-a-create.md) | the outside review |
| fixed | [An interrupted reclaim turned off the checks of the next one](bug-core-reclaim-loses-its-checks.md) | the outside review |
| fixed | [On a game's thread, the C# client showed objects going backward](bug-csharp-frame-goes-back.md) | a tester of the fixes |
| fixed | [A client's choice of `expires_by` gave one version two expiries](bug-expires-by-splits-copies.md) | a tester of the fixes |
| fixed | [GetMany was overtaken by its client's later writes](bug-getmany-overtaken.md) | a tester of the clients |
| fixed | [Failed starts hid an old disk, and deleted objects came back](bug-known-old-disk-crash-loop.md) | the outside review |
| fixed | [An old disk voted before it had caught up](bug-known-old-disk-votes-first.md) | the outside review |
| fixed | [A put that timed out undid its own client's acknowledged delete](bug-known-unknown-write-overtakes.md) | the outside review |
| fixed | [A place of 20 MiB was refused as over 32, and its watch ended](bug-loop-place-too-large.md) | the outside review |
| fixed | [A WebSocket that broke in mid-message applied an add that nobody sent](bug-loop-websocket-cut.md) | the outside review |
| fixed | [An HTTP listing whose prefix had a semicolon listed every name](bug-ops-http-prefix-dropped.md) | the outside review |
| fixed | [After a slow spell of the network, objects outlived their time by over a second](bug-outside-ttl-stretched.md) | the outside review |
| fixed | [A place of 9,900 objects was refused as over 10,000](bug-place-count-overshoots.md) | a tester of the clients |
| fixed | [After a long pause, a Redis subscriber missed changes and stayed connected](bug-psubscribe-misses-changes.md) | a tester of the clients |
| fixed | [A Redis key outlived its date by as long as its write had stalled](bug-redis-date-outlived.md) | a tester of the clients |
| fixed | [An inline Redis command stored other bytes than Redis would](bug-redis-inline-escapes.md) | the outside review |
| fixed | [`EXPIREAT` with `GT` or `LT` answered at random for a key's own date](bug-redis-same-date-gt-lt.md) | a tester of the fixes |
| fixed | [Refusals pushed a write's tag range far ahead of the clock](bug-refusals-push-tag-range.md) | the outside review |
| fixed | [A restore lowered versions, which users fence with](bug-restore-lowers-versions.md) | the outside review |
| fixed | [A stall during a restore made objects expire late](bug-restore-stretches-expiry.md) | a tester of the operator's tools |
| fixed | [A machine that was resumed from a snapshot passed every check](bug-resumed-snapshot.md) | the outside review |
| fixed | [A headset's writes made everyone's read of its place come back empty](bug-security-place-sum-cancels.md) | the outside review |
| fixed | [One flipped bit dropped the last commit, and a read was stale](bug-store-last-commit-flip.md) | the outside review |

## Crash or hang

| state | bug | found by |
| --- | --- | --- |
| **open** | [On a slow uplink, a large put never succeeds, whatever its deadline](bug-client-slow-uplink.md) | the outside review |
| **open** | [On a thin link, the TypeScript client never gets a place's state](bug-client-ts-slow-downlink.md) | the outside review |
| **open** | [After a headset changes networks, many of its watches are silent for 15 minutes](bug-client-watches-after-roam.md) | the outside review |
| **open** | [One server that reaches only its own region blocks that region's drains](bug-core-half-cut-newcomer-blocks-drain.md) | the outside review |
| **open** | [In a Kubernetes upgrade, one damaged disk leaves shards without a majority at the next restart](bug-known-restart-new-address.md) | the outside review |
| **open** | [A large pipeline from a blocking Redis client hangs, and is then half applied](bug-ops-redis-long-pipeline.md) | the outside review |
| **open** | [An unreadable sector under a value makes its server exit after every start](bug-store-bad-sector-crash-loop.md) | the outside review |
| **open** | [A bad sector that may hide a commit keeps its server from starting](bug-store-bad-sector-in-tail.md) | the outside review |
| **open** | [On half-full disks, one set-aside disk stops every put in the cluster for good](bug-store-set-aside-blocks-writes.md) | the outside review |
| **open** | [With slow disks, rival updates of one object never end](bug-updates-duel-on-slow-disks.md) | a tester of the core |
| fixed | [In TypeScript, one refusal of a large merged group blocked its name for good](bug-client-ts-queue-wedge.md) | the outside review |
| fixed | [After two fast clocks were set right, updates were refused for days](bug-clock-fast-pair-blocks-updates.md) | CI |
| fixed | [After two fast clocks were set right, new objects did not expire for days](bug-clock-fast-pair-stops-expiry.md) | the outside review |
| fixed | [A dead stand-in blocked the fall to three copies, and every drain after it](bug-core-dead-stand-in-blocks-shrink.md) | the outside review |
| fixed | [With one server dead, listings and backups failed for good behind a run of tombstones](bug-core-listing-fails-behind-tombstones.md) | the outside review |
| fixed | [Locks in a place starved its tombstone GC](bug-core-locks-starve-tombstone-gc.md) | the outside review |
| fixed | [A server that stood in for its own lost copy left its shard unsettled](bug-core-stand-in-for-itself.md) | the outside review |
| fixed | [A server's successor never found two peers that were paused while it was replaced](bug-known-sleepers-unfound.md) | the outside review |
| fixed | [Servers with frequent hiccups never gave up a dead link](bug-loop-dead-links-kept.md) | the outside review |
| fixed | [After a firewall had rejected their traffic, servers never met again](bug-loop-rejecting-partition.md) | the outside review |
| fixed | [Quiet watches used up the budget for calls](bug-loop-watch-budget.md) | the outside review |
| fixed | [One write to a much-watched object took a server to 3 GB](bug-loop-watch-memory.md) | the outside review |
| fixed | [A client that kept reading got no watch events](bug-loop-watch-starved.md) | the outside review |
| fixed | [A crowd of slow watchers was cut off again and again, and never got a large value](bug-slow-crowd-never-served.md) | a tester of the fixes |
| fixed | [Deleting from full servers killed them, and they could not start again](bug-store-cleaner-fills-disk.md) | the outside review |
| fixed | [A burst of changes of expiry filled the disks, and those servers could not start again](bug-store-expire-fills-disks.md) | the outside review |

## Security

| state | bug | found by |
| --- | --- | --- |
| **open** | [Watches that are dropped just after their read still escape the byte rate](bug-late-drops-escape-byte-rate.md) | a tester of the fixes |
| **open** | [One token's nested place watches made a server refuse everyone else](bug-security-nested-places.md) | the outside review |
| fixed | [Dropped watches filled a server's memory](bug-loop-unwatch-memory.md) | the outside review |
| fixed | [Watches that were dropped at once escaped a token's byte rate](bug-loop-watch-churn.md) | the outside review |
| fixed | [One token took every server past 2 GiB with changes of expiry](bug-security-expire-exhausts-memory.md) | the outside review |
| fixed | [One token held all of a server's connections over HTTP, even after it expired](bug-security-http-holds-connections.md) | the outside review |
| fixed | [A write-only token learnt a counter's value from a version](bug-security-keep-ttl-leaks.md) | the outside review |
| fixed | [TLS key updates froze a server](bug-security-key-updates-stall.md) | the outside review |

## Failed calls

| state | bug | found by |
| --- | --- | --- |
| **open** | [One frozen server fails hundreds of a busy client's calls](bug-client-death-fails-backlog.md) | the outside review |
| **open** | [After a full stop, doubt about the time stops updates in shards that have their majority](bug-clock-doubt-stops-healthy-shards.md) | a tester of the fixes |
| **open** | [Objects whose name once had an update expire seconds late](bug-expiry-late-after-update.md) | a tester of the core |
| **open** | [A client that only lists never leaves a cut-off server](bug-lister-stays-at-cut-off-server.md) | a tester of the clients |
| **open** | [One server with a very slow disk fails calls](bug-one-slow-disk-fails-calls.md) | a tester of the core |
| **open** | [A client strands its calls at a cut-off server that it has just left](bug-outside-routing-into-cut-off-server.md) | the outside review |
| **open** | [A full server gets no room back from a segment that is too large to move](bug-store-large-segment-stays-full.md) | a tester of the fixes |
| **open** | [Two simulated seeds of 70,000 fail, and have not been traced](bug-two-seeds-fail.md) | a soak of the simulator |
| fixed | [With the documented token, a backup of large values never finished](bug-backup-token-livelock.md) | a tester of the operator's tools |
| fixed | [A place's watch read a sweep's first deletions one by one](bug-ci-mass-expiry-reads.md) | CI |
| fixed | [An operator's change ended as unknown, though its server was about to refuse it](bug-ci-refusal-ends-unknown.md) | CI |
| fixed | [A restore ran at under half of its earlier pace](bug-ci-restore-at-half-pace.md) | CI |
| fixed | [An idle server with a full disk rewrote its data without end](bug-cleaner-spins-and-stays-full.md) | a tester of the fixes |
| fixed | [One listing made another of the same client read its names one by one](bug-client-listings-starve-each-other.md) | a tester of the fixes |
| fixed | [A ping that spanned a client's nap let one unknown put block its name as long](bug-client-nap-blocks-writes.md) | a tester of the fixes |
| fixed | [A client that had stood still took an old reading for the cluster clock](bug-client-old-clock-reading.md) | a tester of the fixes |
| fixed | [An owner took its own renewal for another's lock](bug-client-own-lost-renewal.md) | the outside review |
| fixed | [A watch of a busy object starved a failed condition on it](bug-client-watch-starves-failed-condition.md) | a tester of the fixes |
| fixed | [A Go client with a watch and short deadlines never left a frozen server](bug-go-stays-on-frozen-server.md) | a tester of the clients |
| fixed | [Cancelling one merged write left the others unknown](bug-known-cancel-merged-write.md) | the outside review |
| fixed | [A server that watched 50,000 objects refused other calls](bug-loop-watch-calls.md) | the outside review |
| fixed | [An orderly restart threw away the answers to Redis commands that it had applied](bug-ops-redis-owed-answers.md) | the outside review |
| fixed | [An overloaded server dropped offers in silence, and their writes ended as unknown](bug-overload-leaves-unknown.md) | CI |
| fixed | [A call failed when its token lapsed between the server's two checks](bug-security-lapse-fails-a-get.md) | CI |
| fixed | [A full server that was behind refused deletes of objects that exist](bug-store-full-refuses-deletes.md) | the outside review |
| fixed | [A TypeScript client that kept reading places never left a frozen server](bug-ts-stays-on-frozen-server.md) | a tester of the clients |

## A fault of the test

| state | bug | found by |
| --- | --- | --- |
| fixed | [A test looked for the backfill of a server that had never stood in](bug-ci-stand-in-never-stood-in.md) | CI |
