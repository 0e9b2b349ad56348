# Bugs since `0160ef0`

Each has a file of its own. They are in the order of harm, with the open ones first. Earlier bugs are in [bugs.md](earlier.md).

## Lost data

| state | bug | found by |
| --- | --- | --- |
| **open** | [Two deaths lose data while a copy lags, as writers are not slowed](writers-outrun-lagging-copy.md) | a tester of overloads |
| **open** | [A deleted object returns, though its delete was drained from a set-aside disk](set-aside-last-copy-loses-deletes.md) | a tester of known issues |
| a limit | [A Redis or HTTP write that timed out can undo its caller's later one](unanswered-write-undoes-later.md) | an outside tester |
| a condition | [A lone write that is damaged with its parity leaves its object unreadable](lone-write-damaged-beyond-parity.md) | a tester of the fixes |
| a condition | [`recover` leaves out a live object that it can't tell from a deleted one](recover-leaves-live-object-in-doubt.md) | its developer |
| fixed | [With `THESEUS_TTL` set, `theseus log retain NAME` replaced the retention that it was asked to print](bare-retain-takes-ttl-variable.md) | a tester of the fixes |
| fixed | [With `THESEUS_PREFIX` set, a bare `theseus delete` removed the whole prefix](bare-delete-takes-prefix-variable.md) | a tester of the fixes |
| fixed | [The side that gave way emptied a space of the side that was kept](give-way-empties-kept-space.md) | a tester of recoveries |
| fixed | [With a list of regions, a third of the clocks expired every object early](few-listed-clocks-expire-all.md) | a tester of lists of regions |
| fixed | [One region restarted with a fast clock, and objects expired early in the running rest](one-regions-clock-steps-running-cluster.md) | a tester of lists of regions |
| fixed | [`restore --existing keep` overwrote confirmed writes, after an interrupted restore of a prefix](restore-keep-overwrites-beyond-prefix.md) | a tester of backups |
| fixed | [A write with an `Idempotency-Key` started after its caller had hung up, and undid the next](keyed-write-starts-after-hangup.md) | a tester of HTTP |
| fixed | [With `THESEUS_DRY_RUN=true`, `theseus delete NAME` really deleted](dry-run-variable-deletes.md) | a tester of the commands |
| fixed | [A server of 0.4 let callers delete and rewrite a log's records](old-server-deletes-log-records.md) | a tester of the operator's tools |
| fixed | [A server of 0.4 let callers delete and rewrite a log's records](old-server-deletes-log-records.md) | a tester |
| fixed | [In an overload, servers that had their full notice took acknowledged objects with them](overload-starves-drain.md) | a tester of overloads |
| fixed | [`status` called the data safe while a region lacked most of it](lagging-copy-passes-for-safe.md) | a tester of overloads |
| fixed | [Bursts of writes to one object kept every shard unsafe, and `restart` never began](bursts-keep-all-shards-unsafe.md) | a tester of the fixes |
| fixed | [A drain that waited for a thin link stopped clients, and gained nothing](thin-link-drain-stops-clients.md) | a tester of the fixes |
| fixed | [A large, busy shard lost its majority to two deaths 6 s apart](busy-large-shard-covers-death-late.md) | a tester of large shards |
| fixed | [A backup left out its logs while an older server was running](backup-beside-old-server-skips-logs.md) | a tester |
| fixed | [A side that gave way dropped its writes in shards that only it had recovered](give-way-drops-values.md) | a tester of the fixes |
| fixed | [A recovery that a snapshot has forgotten outranks the later one](earlier-recovery-outranks-later.md) | a tester of the fixes |
| fixed | [The servers of a new cluster were taken into an old one](new-cluster-joins-old-one.md) | a tester |
| fixed | [A flipped bit in a set-aside disk's value hid that write from a recovery](flipped-value-hides-write-from-recovery.md) | a tester, by reading |
| fixed | [Damage to a small commit with no echo hides its writes from a recovery](bad-sector-hides-last-commit.md) | a developer |
| fixed | [The hook for EC2 read only the first page of the Recycle Bin](ec2-hook-reads-one-page-of-bin.md) | a tester |
| fixed | [A set-aside disk that leaves no room for one shard is given up before its new copy is made](no-room-beside-set-aside.md) | a developer |
| fixed | [A large write whose caller had hung up undid that caller's later one](abandoned-large-write-undoes-later.md) | an outside tester |
| fixed | [A backup succeeded without a place that always had an object](backup-misses-moved-place.md) | an outside tester |
| fixed | [A backup took an empty page of a listing for an empty path](backup-trusts-empty-page.md) | an outside tester |
| fixed | [A bad sector on a commit's header hid all of its writes from a recovery](bad-sector-hides-commit.md) | its developer |
| fixed | [One bad sector stopped the split of a set-aside disk, which then gave up sound shards](bad-sector-stalls-split.md) | a tester of the fixes |
| fixed | [One bad sector stopped the rescue of a last copy](bad-sector-stops-rescue.md) | a tester of the operator's tools |
| fixed | [A Redis session that was busy at a freeze took its old input for fresh](blocked-reader-hides-freeze.md) | a tester of the fixes |
| fixed | [On a connection that stayed in use, a write that had waited out a freeze undid a later one](busy-connection-hides-freeze.md) | a tester of the fixes |
| fixed | [Mending a damaged catalogue drops a confirmed space](catalogue-mend-forgets-space.md) | an outside tester |
| fixed | [A power cut and one damaged disk lost a transaction that both sound disks had](catch-up-destroys-confirmed-commit.md) | the tester of the core |
| fixed | [A read error that passed could cost the last copies of an acknowledged value](catch-up-drops-refused-value.md) | a tester of the fixes |
| fixed | [Two fast servers of nine that started first set the clock of all](clock-fast-pair-takes-cluster.md) | the outside review |
| fixed | [With two servers up, the later cluster clock won](clock-later-of-two-wins.md) | the outside review |
| fixed | [With a lead, servers that restart twice take the later time of one that ran on alone](clock-lead-survivor-steps-time.md) | a tester of the fixes |
| fixed | [A fast region that was cut off deleted everything with a time to live](clock-minority-cut-expires-early.md) | the outside review |
| fixed | [One slow clock after a power cut expired objects early, and gave a lock two holders](clock-one-slow-expires-early.md) | the outside review |
| fixed | [One slow clock turned the cluster clock back, and an add of 1 to 100 gave 1](clock-one-slow-turns-clock-back.md) | the outside review |
| fixed | [Retiring a server let one region's fast clocks delete objects](clock-region-gains-seats.md) | the outside review |
| fixed | [Two twins could both found one seat of a new space](cloned-twin-shares-new-space-seat.md) | a developer |
| fixed | [With a lead, `confirm-time` brought back a time that the cluster had given up](confirm-time-steps-forward.md) | a tester of the fixes |
| fixed | [A newcomer consented after the majority had gone silent, and then refused the last copy](consent-after-silent-loss.md) | a tester of the fixes |
| fixed | [A newcomer that was never chosen couldn't keep a lost shard's last copy](consent-refuses-last-copy.md) | a developer |
| fixed | [The controller forgot a server that ran on after its pod was deleted by force](controller-forgets-force-deleted-pod.md) | an outside tester |
| fixed | [The controller forgot a live server whose Node object was deleted](controller-forgets-live-server.md) | an outside tester |
| fixed | [The controller took another cluster's server for one of its own](controller-notes-namesake.md) | a tester |
| fixed | [Objects that a headset created made clean drains lose other people's](core-digest-cancelled-loses-objects.md) | the outside review |
| fixed | [A put from behind a cut undid a later add, once its copy had lost its record](damaged-given-up-copy-undoes-add.md) | a tester of the fixes |
| fixed | [A leaver that ran out of notice kept its seats, and the next death took a majority](dead-leaver-keeps-seats.md) | a benchmark on sixty starved machines |
| fixed | [The delete of one saved version destroyed the next](deleted-saved-name-hides-next.md) | a tester of the fixes |
| fixed | [After a token was narrowed, an unknown update undid a later put](denied-withdrawal-forgets-unknown-write.md) | a tester |
| fixed | [After a downgrade, a version that was saved unread was retracted](downgrade-retracts-saved-version.md) | a developer |
| fixed | [`drain` said "can be wiped" of a server that had started again](drain-clears-restarted-server.md) | the outside review |
| fixed | [A last copy was lost because the only other server was draining too](draining-server-takes-no-last-copy.md) | an outside tester |
| fixed | [With a lead, a recovery's era could take the cluster clock forward](earlier-recovery-takes-clock-forward.md) | a tester of the fixes |
| fixed | [`restore --space ""` overwrote every space](empty-space-flag-means-all.md) | the tester of the operator's tools |
| fixed | [After a `recover` that only ended a wait, a named server that returned threw its copy away](ended-wait-drops-named-servers-write.md) | a tester of the operator's tools |
| fixed | [A read that said "no such file" was taken for damage](enoent-read-is-damage.md) | a tester of the core |
| fixed | [An excuse didn't restart a catch-up, and held in views that had been retired](excuse-outlives-its-view.md) | a model |
| fixed | [A draining far copy handed its data into the home, and called that safe](far-copy-handed-on-into-home.md) | a tester |
| fixed | [A far copy's drain ended with its successor far behind, and the lag read zero](far-copy-lag-hides-unfinished-handover.md) | an outside tester |
| fixed | [The far copy's lag read zero while it lacked most of each transaction](far-lag-ignores-rest-of-transaction.md) | a tester of the fixes |
| fixed | [Fast newcomers outvoted the servers that had had the time](fast-newcomers-outvote-the-time.md) | the simulator |
| fixed | [One flipped bit in a split disk hid a whole shard from a recovery](flipped-bit-hides-split-shard.md) | a tester of the fixes |
| fixed | [After a truthful `forget`, a flushed put undid a later add](forget-undoes-add.md) | an outside tester |
| fixed | [An old disk without a seat could have an acknowledged write retracted](former-copy-bears-false-witness.md) | its developer |
| fixed | [A former member that has not been released can't keep a lost shard's last copy](former-member-refuses-last-copy.md) | a developer |
| fixed | [A server that froze in the middle of a pipeline went on with it, and undid later writes](freeze-in-pipeline-undoes-later-writes.md) | a tester of the fixes |
| fixed | [A successor released its leaver without having caught up](full-successor-stays-behind.md) | a developer |
| fixed | [A copy that was given up threw away the commits in its proposals](given-up-commits-not-saved.md) | a developer |
| fixed | [Copies that a recovery had given up tore places and undid adds](given-up-copies-return.md) | a tester |
| fixed | [A founder's copy that had been given up undid a later write](given-up-founder-undoes-write.md) | the simulator's [seeds with disasters](../disasters.md) |
| fixed | [In a half-upgraded cluster, a cold start turned the clock back by its lead, or by one slow clock](half-upgraded-loses-lead.md) | a tester of the fixes |
| fixed | [A far copy that had been handed on was dropped before there was another](handed-on-far-copy-dropped.md) | an outside tester |
| fixed | [A sweep that a wrong clock had hastened went ahead after the clock was set right](hastened-sweep-outlives-doubt.md) | a tester of the fixes |
| fixed | [Lowering the chart's `servers` stopped all the surplus pods at once](helm-scales-down-at-once.md) | the outside review |
| fixed | [With a lead, a horizon that was seconds ahead let an update end an object's life early](horizon-seconds-ahead-expires-early.md) | a tester of the core |
| fixed | [An interrupted `recover` races its repeat, and later writes vanish](interrupted-recover-races.md) | an outside tester |
| fixed | [A draining last member's own invitations stopped its handoff](invitations-stop-handoff.md) | a developer |
| fixed | [Shards that no server could keep stopped the handoff of the others](keeperless-shards-starve-handoff.md) | a tester of the fixes |
| fixed | [Clocks that were known to be fast set the time at a cold start](known-fast-clocks-are-a-quorum.md) | the simulator |
| fixed | [One flipped bit in an unacknowledged write displaced the acknowledged value for good](known-lone-damaged-write.md) | the outside review |
| fixed | [An old disk beside a paused peer lost an acknowledged write](known-old-disk-paused-peer.md) | the outside review |
| fixed | [`recover` started shards empty while the server with their last copies was paused, and that server then deleted them](known-recover-drops-orphan.md) | the outside review |
| fixed | [A recovery missed the values of a large commit once both checkpoints were lost](large-value-lost-with-checkpoint.md) | its developer |
| fixed | [A draining survivor sent its last copies to a neighbour with no room, and `recover` then never ended](last-copies-sent-to-full-server.md) | a tester of the operator's tools |
| fixed | [A recovery lost the deletes of a last copy that a member had taken in](last-copy-deletes-lost.md) | a tester |
| fixed | [A home that was set in a cluster of one region gave up its far copies at a short cut](late-far-region-given-up.md) | a tester of homes |
| fixed | [With a lead, a cold start stepped to the time that a lone survivor had saved](lead-cold-start-takes-latest-floor.md) | a tester of the fixes |
| fixed | [With a lead, a server that ran on behind a cut disputed the time, and could win](lead-cut-splits-clocks.md) | a tester of the fixes |
| fixed | [A later saved time split a cluster clock that had a lead](lead-splits-saved-times.md) | a tester of the fixes |
| fixed | [A newcomer that restarted dropped the last copy of a shard](left-out-copy-dropped.md) | an outside tester |
| fixed | [A spare that returned with given-up servers let them serve their old shard](live-spare-ends-search-of-given-up.md) | a tester of fixes |
| fixed | [After a power cut, a damaged write that was never acknowledged displaces the acknowledged value](lone-damaged-write-after-power-cut.md) | a tester of the fixes |
| fixed | [The members that a lone heir's `recover` had overruled served beside it](lone-heir-splits-cluster.md) | a tester |
| fixed | [A long Redis `DEL` goes on after a close that a full buffer hides](long-del-outlives-hidden-close.md) | a tester of fixes |
| fixed | [A long Redis pipeline hid its caller's close from a queued write](long-pipeline-hides-close.md) | a tester of fixes |
| fixed | [A value under `lost+found/` kept its place from being restored](lost-found-blocks-restore-of-place.md) | the tester of the operator's tools |
| fixed | [Objects that were deleted just after `recover` were saved under `lost+found/`](merged-copy-saves-deleted-values.md) | a tester |
| fixed | [Moving a space hid that its dark home might still be taking writes](move-hides-dark-home.md) | an outside tester |
| fixed | [A newcomer dropped the last copy of a shard, and its drain exited 0](newcomer-drops-last-copy.md) | an outside tester |
| fixed | [The `backup` of a release before spaces left them out, and reported success](old-backup-skips-spaces.md) | an outside tester |
| fixed | [A disk that went back to a joint view could break a promise that it gave after the install](old-disk-forgets-promise-after-install.md) | a soak of the simulator |
| fixed | [An old version's expiry deleted the renewed object](old-expiry-deletes-renewed-object.md) | a tester of the fixes |
| fixed | [With no sign of a lead, an old time could return](old-time-returns.md) | a tester of the fixes |
| fixed | [Without persistence, a plain `helm upgrade` lost data](ops-helm-rollout-loses-data.md) | the outside review |
| fixed | [A resumed HTTP upload replaced the value with its last part](ops-http-partial-put.md) | the outside review |
| fixed | [The `init` that `status` advised deleted the last copy of the data](ops-init-deletes-set-aside.md) | the outside review |
| fixed | [A Redis client that was set to database 1 overwrote database 0](ops-redis-select-ignored.md) | the outside review |
| fixed | [`restore --existing keep` overwrote acknowledged writes](ops-restore-keep-overwrites.md) | the outside review |
| fixed | [`status` cleared for wiping the only readable copy of a write](ops-wipe-last-value.md) | the outside review |
| fixed | [`status` cleared for wiping any id that it had never heard of](ops-wipe-unknown-id.md) | the outside review |
| fixed | [A dead server's clock still voted, so one fast clock deleted objects](outside-dead-clock-votes.md) | the outside review |
| fixed | [Parity can't rebuild the first page of a segment](parity-needs-first-page-of-log.md) | a tester |
| fixed | [A step that undid a part of a lead passed for an outage](part-of-a-lead-undone.md) | a tester of the fixes |
| fixed | [Read errors that passed, during a drain, lost confirmed data](passing-eio-drain-loses-data.md) | a tester of the fixes |
| fixed | [One passing error made a full server delete all of its split disk](passing-error-discards-set-aside.md) | a tester of the fixes |
| fixed | [A server that was paused dated locks up to a second early](pause-dates-locks-early.md) | a tester of the fixes |
| fixed | [A pipelined write was started after its caller had closed the connection](queued-redis-write-starts-after-close.md) | a tester of the Redis frontend |
| fixed | [A last `QUIT` hid the close from a long `DEL`](quit-hides-close-from-long-del.md) | a tester of fixes |
| fixed | [A last `QUIT` hid the close from a write that was waiting](quit-hides-close-from-waiting-write.md) | a tester of fixes |
| fixed | [A merge that began again left live objects in doubt](recover-again-doubts-live-object.md) | a tester of the fixes |
| fixed | [After `recover`, one fast clock is believed against two right ones](recover-believes-fast-clock.md) | an outside tester |
| fixed | [`recover` missed a copy that was handed on during its census](recover-census-misses-handoff.md) | a tester of the fixes |
| fixed | [`recover` left out a live object if a client had tried to update it at the cut-off survivor](recover-doubts-contended-object.md) | a tester of the fixes |
| fixed | [`recover` dropped acknowledged objects that a set-aside disk had](recover-drops-created-object.md) | a tester of the fixes |
| fixed | [`recover` still made a draining server the only copy, if the safe one counted as older](recover-drops-older-orphan.md) | a tester of the fixes |
| fixed | [`recover` made a draining server the only copy, and the safe one was dropped](recover-drops-orphan-of-drainer.md) | a tester of the operator's tools |
| fixed | [`recover` threw away the only readable copy of a value](recover-drops-readable-copy.md) | a tester of the operator's tools |
| fixed | [`recover` undid an acknowledged put or delete that had followed an update](recover-drops-write-after-update.md) | a tester of the fixes |
| fixed | [An early `recover` ended a wait without merging the set-aside disk](recover-early-skips-set-aside.md) | a tester of the fixes |
| fixed | [`recover` went ahead without a shard's keeper, if any other server had a scrap of it](recover-ignores-known-keeper.md) | an outside tester |
| fixed | [`recover` went without a keeper that only other servers knew of](recover-misses-down-holder.md) | a developer |
| fixed | [Beside a draining survivor, a `recover` of over a minute never ended](recover-never-ends-beside-drainer.md) | a tester of the fixes |
| fixed | [A second `recover` preferred a scrap to a whole, earlier copy](recover-prefers-scrap-to-whole-copy.md) | a tester |
| fixed | [In a shard that had been recovered, `recover` ignored a damaged member's writes](recover-puts-damaged-survivor-aside.md) | a tester |
| fixed | [A restart in a merge left live objects in doubt, beyond the first MiB of open proposals](recover-restart-doubts-large-updates.md) | a tester of the fixes |
| fixed | [A second `recover` skipped data that a drain had handed on since the first](recover-retry-skips-merge.md) | a tester of the operator's tools |
| fixed | [`recover` left seats to the lost servers, whose return undid an add](recover-seats-lost-servers.md) | an outside tester |
| fixed | [`recover` goes without a keeper that stopped in its drain](recover-skips-half-drained-keeper.md) | a tester of the fixes |
| fixed | [After a `space move`, `status` cleared the only far copy of some writes, and `recover` ignored it](recover-skips-old-home-after-move.md) | a tester of the fixes |
| fixed | [After `replicas 3`, `status` cleared the only far copy of some writes, and `recover` ignored it](recover-skips-removed-far-copy.md) | a tester of the fixes |
| fixed | [`recover` restarted a shard from an empty stand-in, without asking for the far copy](recover-skips-voted-out-far-copy.md) | an outside tester |
| fixed | [`recover` started shards empty beside a running server that had all their data](recover-stale-census.md) | a tester of the operator's tools |
| fixed | [`recover` made a draining survivor send its data several times over](recover-still-starves-handoff.md) | a tester of the fixes |
| fixed | [With a lead, a server that was given up can still bring a later time back](recovery-by-fast-clock-wins.md) | a developer |
| fixed | [With a lead, a survivor got a recovery's era up to a tick before its views](recovery-era-before-views.md) | a tester of the fixes |
| fixed | [With a lead, a recovery whose server stops at once leaves the lost servers' time in force](recovery-era-dies-with-its-server.md) | a developer |
| fixed | [A cut-off home answered Redis writes that had nothing left to change](redis-no-op-skips-far-copy.md) | an outside tester |
| fixed | [Running a Redis pipeline in order kept old writes alive](redis-pipeline-order.md) | a tester of fixes |
| fixed | [A keeper's bad sector under a value in doubt stopped the handoff of a last copy](refused-value-in-doubt-stops-handoff.md) | a tester of the fixes |
| fixed | [The same `recover`, run twice, made rival views, and the first undid later writes](repeated-recover-overrules-later-writes.md) | a tester |
| fixed | [Servers that had been replaced could turn the cluster's clock back](replaced-servers-begin-line.md) | a tester of the fixes |
| fixed | [A Redis write waited for no reset, or for one that nothing drew](reset-is-not-drawn.md) | a tester of fixes |
| fixed | [A successor that restarts while it is behind never gets the leaver's latest writes](restarted-successor-stays-behind.md) | a developer |
| fixed | [`restore --existing overwrite` counted writes that never happened](restore-hides-unknown.md) | a tester of the operator's tools |
| fixed | [The rerun of an interrupted restore left a place half restored](restore-rerun-leaves-place-torn.md) | the tester of the operator's tools |
| fixed | [A put that was retried across a recovery undid a later write](retried-put-undoes-write-after-recover.md) | the simulator's [seeds with disasters](../disasters.md) |
| fixed | [With a lead, two rivals at a cold start could both have their time confirmed](rivals-settle-two-times.md) | a tester of the fixes |
| fixed | [One slow clock could double the saved lag, and a lag that few had saved went in one step](saved-lag-steps.md) | a tester of the core |
| fixed | [Values that were saved under `lost+found/` never expired](saved-values-never-expire.md) | a tester |
| fixed | [A version that was saved under `lost+found/` was dropped with its server's seat](saved-version-dropped-with-seat.md) | a tester of the fixes |
| fixed | [A saved version could go with a set-aside disk or with its long name, and `recover` kept quiet about a disk that it couldn't read](saved-version-lost-three-ways.md) | reading the code |
| fixed | [A second loss threw away what the first recovery had left out](second-loss-drops-left-out-copy.md) | a tester of rescue |
| fixed | [A second `recover` undid an add that its survivor had](second-recover-undoes-writes.md) | an outside tester |
| fixed | [A headset's writes under its own prefix made handovers drop other users' objects](security-digest-cancels.md) | the outside review |
| fixed | [A nearly full server deleted its set-aside disk before it had new copies](set-aside-deleted-early.md) | a developer |
| fixed | [A set-aside disk was deleted with the only readable copy of a value](set-aside-last-value.md) | the outside review |
| fixed | [A suspension of under a second went unnoticed, and added to a lag](short-suspension-adds-to-lag.md) | the simulator |
| fixed | [Going from five copies to three could drop the last readable copies of a value](shrink-drops-last-readable-copy.md) | a soak of the simulator |
| fixed | [Restarts during a change to fewer copies can drop the last readable copies of a value](shrink-restart-skips-reread.md) | a tester of the fixes |
| fixed | [A clock that was 0.9 s slow gave a lock two holders](slightly-slow-clock-expires-early.md) | a tester of the fixes |
| fixed | [Slow clocks that are set right after an outage end lives early](slow-clocks-set-right-expire-early.md) | the simulator |
| fixed | [A cold start made up the cluster clock's lag in one step](slow-lag-jumps-at-restart.md) | a tester of the fixes |
| fixed | [A slow pong at a cold start set the clock seconds behind](slow-reading-adds-to-lag.md) | the simulator |
| fixed | [`status ID` cleared a disk with the last copies, once its server had run for a moment](status-id-clears-after-brief-run.md) | a tester of the fixes |
| fixed | [`status ID` cleared a stopped server with the last copies for wiping](status-id-clears-stopped-keeper.md) | a tester of the fixes |
| fixed | [After an interrupted first start, a power cut made a server delete its data](store-identity-not-synced.md) | the outside review |
| fixed | [A torn page could destroy a commit that had been acknowledged](store-torn-page.md) | the outside review |
| fixed | [A successor that was behind when its shard lost its majority never got the leaver's latest writes](successor-behind-at-loss.md) | a tester |
| fixed | [With a lead, a lone survivor's sweep made later objects expire at once](survivor-sweep-horizon.md) | a tester of the core |
| fixed | [After every machine was suspended at once, objects can be dated by the old time](suspended-cluster-dates-by-old-time.md) | the outside check |
| fixed | [A time that an operator's word had left behind passed for the current one](time-left-behind-passes-for-current.md) | [A time that an operator's word had left behind passed for the current one](time-left-behind-passes-for-current.md) |
| fixed | [After a recovery with two heirs, an acknowledged write was retracted](two-heirs-retract-acknowledged-write.md) | a tester of the fixes |
| fixed | [An unknown `Append` undid its client's later put](unknown-append-undoes-later-put.md) | an outside tester |
| fixed | [With `Unordered`, a former owner's put overwrote the new owner's](unordered-owner-unfenced.md) | an outside tester |
| fixed | [An update that waited behind a cut took a lock by a time that was denied](update-under-way-judges-in-doubt.md) | a tester of the fixes |
| fixed | [Clients' failing updates kept a draining last member from handing its copy on](updates-restart-handoff.md) | a tester of the fixes |
| fixed | [A recovery from before an upgrade didn't count, so a second one undid an add](upgrade-forgets-earlier-recovery.md) | a tester |
| fixed | [A restarted server took the time that its own word had left behind](used-time-overrides-word.md) | a tester of the fixes |
| fixed | [A Go client sent an old unknown put again, over its later confirmed one](void-put-undoes-later-put.md) | a tester of the clients |
| fixed | [`status ID` cleared a former far copy's disk while its successor lacked writes](wipe-cleared-before-far-copy-caught-up.md) | an outside tester |
| fixed | [`status ID` cleared a disk by what its server had said before](wipe-cleared-by-old-gossip.md) | a developer |
| fixed | [After a recovery, a former member's disk with the last copies was cleared for wiping](wipe-clears-former-member.md) | a tester of the operator's tools |
| fixed | [`status ID` could clear a server that had gained an overruled copy](wipe-clears-later-keeper.md) | a tester of the fixes |
| fixed | [A stopped server with the last copies was cleared for wiping after a recovery](wipe-clears-stopped-keeper.md) | a tester of the fixes |
| fixed | [`status ID` and `drain` cleared the last copies of a server that was first met after a recovery](wipe-clears-stranger.md) | a tester of the operator's tools |
| fixed | [After `confirm-time`, a member that was only cut off expired a lock early](word-beside-cut-off-member.md) | a tester of the fixes |

## Wrong answer

| state | bug | found by |
| --- | --- | --- |
| **open** | [After its server dies, a Redis client's transaction commits without its `WATCH`](redis-reconnect-drops-watch.md) | a tester of known issues |
| **open** | [redis-py's `transaction()` pays twice when its server dies](redis-py-transaction-pays-twice.md) | a tester of Redis clients |
| **open** | [After a recovery, a repeat with an `Idempotency-Key` counts twice](key-counts-twice.md) | a tester of known issues |
| **open** | [A server that slept through a recovery vouches for a write that was lost](sleeper-vouches-for-lost-write.md) | a tester of known issues |
| **open** | [After a restore, a reader that resumes by number silently misses new entries](log-numbers-reused.md) | a tester of known issues |
| **open** | [A restore shows log entries that expired seconds before](restore-shows-expired-entries.md) | a tester of backups |
| **open** | [A former owner can write for a second after another has taken its lock](former-owner-has-a-second.md) | a developer |
| **open** | [`ReadLog` can give a stale `Last` for a very busy place](busy-log-read-has-stale-last.md) | a developer |
| **open** | [A dead server's return cuts every shard from five copies to three](interrupted-replicas-applies-later.md) | a tester of known issues |
| **open** | [A complete restore says "a backup of 106 objects ... Wrote 6"](restore-counts-dont-add-up.md) | a tester of backups |
| **open** | [After a lagging server restarts, `status` calls the data safe](restart-clears-lag-mark.md) | a tester of the fixes |
| fixed | [A follower that had reached no entry ended with `ErrLogGone`](follower-of-no-entry-is-told-gone.md) | a tester of logs |
| fixed | [The plaza's backend, when restarted, carried out orders that it had turned down](plaza-backend-serves-orders-again.md) | a tester of the examples |
| fixed | [A failed backup said that a path "can be removed", though it held another, finished backup](backup-says-to-remove-anothers.md) | a tester of backups |
| fixed | [`follow` and `log read` printed one entry as two, with a number of its writer's choice](follow-prints-entry-as-two.md) | a tester of the commands |
| fixed | [`theseus log list` printed a name with a line end as two names](log-list-prints-name-as-two.md) | a tester of the commands |
| fixed | [In C#, an await under a copy of the game's context saw an object go backward](csharp-order-outside-context.md) | a tester of the clients |
| fixed | [In C#, a call under a copy of the context went backward while an `async void` method ran](csharp-async-void-goes-backward.md) | a tester of the fixes |
| fixed | [A Go get returned an older value after its client's next put had returned](go-get-goes-backward.md) | a tester of the clients |
| fixed | [`copy-back` gave a saved value to the wrong object](copy-back-wrong-name.md) | a tester of recoveries |
| fixed | [`restore --existing keep` undid half of a transaction that trimmed a log](restore-keep-ignores-trim.md) | a tester of backups |
| fixed | [`restore --existing overwrite` exited 0 without restoring a place whose log had just been deleted](restore-skips-place-of-deleted-log.md) | a tester of backups |
| fixed | [A former owner wrote an object 15 s after another had taken it](former-owner-writes.md) | a tester of tokens |
| fixed | [A transaction that was repeated with its `Idempotency-Key` paid twice, if its steps came in another order](reordered-commit-escapes-its-key.md) | a tester of HTTP |
| fixed | [`delete --prefix` through a server of 0.4 succeeded, and left the logs](delete-through-old-server-keeps-logs.md) | a tester of the operator's tools |
| fixed | [`delete --prefix` through a server of 0.4 succeeded, and left the logs](delete-through-old-server-keeps-logs.md) | a tester |
| fixed | [The far copy's lag read zero while a log's entries were only at home](far-lag-ignores-entries.md) | a tester of homes |
| fixed | [`ReadLog` gave no entries, and no error, for a log that was never empty](busy-log-reads-as-empty.md) | a tester of the clients |
| fixed | [In Firefox, a log's follower silently skipped entries after a reconnection](firefox-follower-skips-entries.md) | a tester of the connectors |
| fixed | [In a place that was recovered, an outdated proposal brought a deleted object back](outdated-proposal-revives-deleted.md) | the simulator |
| fixed | [A place's sequencer whose clocks have stopped finds an object that has lapsed](stopped-sequencer-finds-lapsed-object.md) | reading |
| fixed | [`recover` reported success before its views were on disk](recover-answers-before-sync.md) | reading |
| fixed | [A repeat under an `Idempotency-Key` succeeded, though a recovery had lost its write](key-vouches-for-lost-write.md) | a tester |
| fixed | [An HTTP write with an id counted twice across a recovery](http-id-counts-twice-after-recovery.md) | reading |
| fixed | [The chosen side set its disks aside when both rivals had made a space](give-way-ignores-new-spaces.md) | a tester of the fixes |
| fixed | [In C#, a second `await` of one task made an object go backward](csharp-second-await-goes-backward.md) | the author of an earlier fix |
| fixed | [A timer that is a little wrong moves an expiry](wrong-timer-moves-expiry.md) | the developer of the cluster clock |
| fixed | [In a place that was released after a recovery, an outdated proposal hid later versions](outdated-proposal-hides-versions.md) | the simulator's [seeds with disasters](../disasters.md) |
| fixed | [An heir's first reads missed the values that it had just placed](heir-reads-before-sync.md) | the simulator's [seeds with disasters](../disasters.md) |
| fixed | [A shard whose members were all given up serves before they find the cluster](whole-given-up-shard-serves-before-joining.md) | a developer |
| fixed | [A second old disk, beside one that is set aside, serves a stale value](second-old-disk-reads-stale.md) | a second reader |
| fixed | [A restore with a narrow token can't tell that the servers are old](restore-token-skips-release-check.md) | a tester of fixes |
| fixed | [A disk with no record undoes later writes, if an earlier release gave it up](recordless-disk-outranks-old-recovery.md) | a tester |
| fixed | [A listing gave entries that its client's `Append` had trimmed](append-goes-backward.md) | an outside tester |
| fixed | [An add that was applied exited 1](applied-add-exits-1.md) | an outside tester |
| fixed | [A stand-in copied deleted values from a disk that had gone back](backfill-from-old-disk-undeletes.md) | modelling |
| fixed | [A backup over a slow link, or one that was paused, recorded late expiries](backup-stretches-expiry.md) | a tester of the operator's tools |
| fixed | [One `fetch` of an add counts twice when its server dies](browser-add-counts-twice.md) | an outside tester |
| fixed | [One `fetch` of an add counts twice on a connection that was opened ahead](preconnected-add-counts-twice.md) | an outside tester |
| fixed | [Beside cancelled adds, a get missed its client's earlier add](cancelled-add-makes-get-stale.md) | an outside tester |
| fixed | [An old disk overlooked a version that no member could read](catch-up-ignores-unreadable-tag.md) | a tester of the fixes |
| fixed | [An add that was retried across an upgrade counted twice](chained-retry-across-upgrade.md) | CI |
| fixed | [A watch reported a deletion with an older version than its client had seen](ci-absence-with-an-old-version.md) | CI |
| fixed | [An interrupted change of the number of copies undid a later one](ci-interrupted-change-of-copies.md) | CI |
| fixed | [GetMany could show an object older than a later call had returned](client-getmany-behind-later-call.md) | a tester of the fixes |
| fixed | [GetMany could show an object older than a watch had just shown it](client-getmany-behind-watch.md) | a tester of the fixes |
| fixed | [A full last page left out a name that its client had just written](client-listpage-drops-shown-name.md) | a tester of the fixes |
| fixed | [A long or paged listing could lack a name that its client had just created](client-long-listing-lacks-new-name.md) | a tester of the fixes |
| fixed | [A put that was lost for over 10 s could undo its own client's later update](client-lost-put-undoes-update.md) | a tester of the fixes |
| fixed | [Merged adds hid an overflow](client-merged-overflow.md) | the outside review |
| fixed | [An owner's put had no deadline, and an owner heard of its loss late](client-own-deadlines.md) | the outside review |
| fixed | [Own said "unavailable" after it had taken effect](client-own-unavailable.md) | the outside review |
| fixed | [A place's watch showed older values than its client had read](client-place-goes-back.md) | the outside review |
| fixed | [In TypeScript, an add that was answered without a total returned 0](client-ts-add-without-total.md) | the outside review |
| fixed | [In TypeScript, a value's text lost a leading byte-order mark](client-ts-text-drops-bom.md) | a tester of the clients |
| fixed | [A watch brought back an object that GetPlace had shown to be gone](client-watch-after-getplace.md) | the outside review |
| fixed | [A watch could be older than a listing, and a listing older than a get](client-watch-after-listing.md) | the outside review |
| fixed | [A closed place granted a put-if-absent, and confirmed transactions](closed-place-takes-transactions.md) | a tester of the fixes |
| fixed | [A collection dropped tombstones that no member had been asked to hold](collection-skips-a-page.md) | a soak of the simulator |
| fixed | [A disk that was copied during a `recover` gave out that recovery's versions again](copied-heir-reuses-versions.md) | a developer |
| fixed | [A former member's late value was read, and a create still won](core-late-store-under-a-create.md) | the outside review |
| fixed | [A late verdict made a put's coordinator store its value under a create](core-late-verdict-under-a-create.md) | the outside review |
| fixed | [An interrupted reclaim turned off the checks of the next one](core-reclaim-loses-its-checks.md) | the outside review |
| fixed | [The simulator held a disk to a consent that it had lost, once that proposal was chosen](oracle-holds-disk-to-lost-consent.md) | a soak of the simulator |
| fixed | [`credentials check` passed while servers had other keys](credentials-check-passes-other-keys.md) | an outside tester |
| fixed | [In C#, `ContinueWith` on the game's scheduler went backward](csharp-continuation-goes-backward.md) | a tester of the fixes |
| fixed | [On a game's thread, the C# client showed objects going backward](csharp-frame-goes-back.md) | a tester of the fixes |
| fixed | [In C#, a late `await` made an object go backward](csharp-late-await-goes-backward.md) | an outside tester |
| fixed | [Objects could still go backward on a game's thread in C#](csharp-long-frames.md) | a tester of the clients |
| fixed | [A C# watch of a place missed a delete, and existing objects, for good](csharp-place-watch-misses-delete.md) | the tester of clients |
| fixed | [In a named space, C# calls that shared a read of a place found it empty](csharp-shared-place-read-is-empty.md) | a tester of fixes |
| fixed | [A damaged record of an update in a rescued copy brought deleted objects back](damaged-record-undeletes.md) | a developer |
| fixed | [One damaged value in a rescued copy brought deleted objects back](damaged-value-undeletes.md) | a tester of the fixes |
| fixed | [A listing of the default space emptied a `GetPlace` in another](default-listing-empties-getplace.md) | an outside tester |
| fixed | [A listing of the default space hid other spaces' objects, and gave their names](default-listing-hides-other-spaces.md) | an outside tester |
| fixed | [`theseus drain a2` drained another machine](drain-by-host-name-hits-other-server.md) | an outside tester |
| fixed | [A call that had ended was sent all the same](ended-call-is-sent.md) | a tester of the clients |
| fixed | [A binary name went backward under a prefix that isn't ASCII](escaped-name-leaves-its-place.md) | a tester |
| fixed | [An answer that had waited gave a late expiry](expires-at-is-late.md) | a tester of the operator's tools |
| fixed | [A client's choice of `expires_by` gave one version two expiries](expires-by-splits-copies.md) | a tester of the fixes |
| fixed | [A flapping server was excused because it was copying](flapping-excused-by-copying.md) | a tester |
| fixed | [An unknown add was applied after its client's later put](follower-forgets-unknown-add.md) | an outside tester |
| fixed | [`forget` brought deleted objects back, as unreadable ones](forget-undeletes-unreadable.md) | an outside tester |
| fixed | [GetMany was overtaken by its client's later writes](getmany-overtaken.md) | a tester of the clients |
| fixed | [With transactions, a place's state showed objects whose time was over](getplace-shows-expired-object.md) | an outside tester |
| fixed | [A disk that went back to before a recovery took itself for an heir](given-up-disk-becomes-heir.md) | a developer |
| fixed | [Servers that `recover` had given up served their old shards before they found the cluster](given-up-servers-serve-before-joining.md) | a tester |
| fixed | [Servers that a recovery gave up turned the clock back when they got seats](given-up-servers-turn-clock-back.md) | a developer |
| fixed | [A held get returned an older value than a finished `GetMany`](held-get-goes-backward-after-getmany.md) | a tester of the fixes |
| fixed | [A total was older than a finished `SnapshotPlace`](held-total-goes-backward-after-snapshotplace.md) | a tester of the fixes |
| fixed | [An HTTP 304 had no `Theseus-TTL`](http-304-lacks-ttl.md) | the tester of clients |
| fixed | [A doubled slash before `/v1/objects/` led to another object](http-redirects-to-another-name.md) | a tester of the fixes |
| fixed | [Failed starts hid an old disk, and deleted objects came back](known-old-disk-crash-loop.md) | the outside review |
| fixed | [An old disk voted before it had caught up](known-old-disk-votes-first.md) | the outside review |
| fixed | [A put that timed out undid its own client's acknowledged delete](known-unknown-write-overtakes.md) | the outside review |
| fixed | [A first attempt that arrives after a recovery repeats its update](late-first-attempt-repeats-update.md) | a developer |
| fixed | [An interrupted `replicas 3` undoes a later, confirmed `replicas 5`](late-replicas-change.md) | an outside tester |
| fixed | [An interrupted `space move` undid a later, confirmed one](late-space-move.md) | the tester of operators' tools |
| fixed | [With a lead, the clock went back past times that a shard had used](lead-clock-goes-back.md) | a tester of the fixes |
| fixed | [With a lead, a line of time that was never settled can turn the clock back](lead-unsettled-line-turns-clock-back.md) | a tester of the fixes |
| fixed | [After one more restart, a leftover copy that missed deletes can take a seat](leftover-copy-restart-takes-seat.md) | a tester of the fixes |
| fixed | [`list` printed a name with a line end as two names](list-prints-name-as-two.md) | an outside tester |
| fixed | [A get didn't find a name that its own client's listing had just shown](listed-then-not-found.md) | a tester of the clients |
| fixed | [A listing gave a name that another listing or a place had shown to be gone](listing-forgets-absence-of-a-sweep.md) | a tester of the clients |
| fixed | [A listing gave a name that had been deleted before it began](listing-gives-deleted-name.md) | a tester of the clients |
| fixed | [A listing gave a name after its client's delete had returned](listing-gives-name-after-own-delete.md) | a tester of the fixes for clients |
| fixed | [Pages of a listing that its client had dropped could lack a name that it had created](listing-lacks-last-new-name.md) | a review of the conditions |
| fixed | [In TypeScript, a listing that awaited another gave a deleted name](listing-races-delete.md) | a tester of the clients |
| fixed | [With a lead, a lone survivor of a recovery goes back to the clock of the servers that it gave up](lone-survivor-follows-lost-clock.md) | a tester of the fixes |
| fixed | [A place of 20 MiB was refused as over 32, and its watch ended](loop-place-too-large.md) | the outside review |
| fixed | [A WebSocket that broke in mid-message applied an add that nobody sent](loop-websocket-cut.md) | the outside review |
| fixed | [With `--allow-lower-versions`, a stall still made restored objects expire late](lower-versions-stretches-expiry.md) | a tester of the operator's tools |
| fixed | [A member that forgave a disk could let two twins take one seat](member-forgives-twin.md) | a tester of the fixes |
| fixed | [A new server never joined beside one that drops large packets](newcomer-beside-a-sick-server.md) | a tester |
| fixed | [A disk that went back to a leftover copy could take a seat with it](old-disk-forgets-its-consent.md) | a soak of the simulator |
| fixed | [An old disk with the floor of a failed round brought back deleted objects](old-disk-has-floor-of-failed-round.md) | a tester of the fixes |
| fixed | [An old disk with the floor of a failed round passed if it was started twice](old-disk-passes-at-second-start.md) | a tester of the fixes |
| fixed | [An old disk caught up, and brought back objects that updates had deleted](old-disk-undeletes-conditional-deletes.md) | a tester of the fixes |
| fixed | [An heir with an old disk brought deleted objects back](old-heir-undeletes.md) | an outside tester |
| fixed | [A disk that goes back to when it was the only heir serves old values](only-heir-goes-back.md) | the simulator's seeds with disasters |
| fixed | [An HTTP listing whose prefix had a semicolon listed every name](ops-http-prefix-dropped.md) | the outside review |
| fixed | [After a slow spell of the network, objects outlived their time by over a second](outside-ttl-stretched.md) | the outside review |
| fixed | [`Own` succeeded after a rival had taken the object](own-returns-after-rival.md) | a tester |
| fixed | [In Go, an owner's cancelled put overwrote its client's later put](owner-cancelled-put-undoes-later.md) | a tester of the clients |
| fixed | [With transactions, an owner didn't know its own lock after a lost answer](owner-disowns-its-own-lock.md) | an outside tester |
| fixed | [A watch showed an object after its owner's put had found it deleted](owner-finds-delete-unnoted.md) | the tester of clients |
| fixed | [An owner that had slept heard late that it had lost its object](owner-sleeps-through-its-lock.md) | a check of assumptions |
| fixed | [After a delete, a former owner's put could take effect](owner-unfenced-by-delete.md) | an outside tester |
| fixed | [A watch showed an object that its client's commit had found absent](passed-check-unknown-to-watches.md) | an outside tester |
| fixed | [A place of 9,900 objects was refused as over 10,000](place-count-overshoots.md) | a tester of the clients |
| fixed | [A read of a place said "no such space" after the space had been made](place-denies-new-space.md) | the tester of clients |
| fixed | [A place showed an object that had expired during an earlier read](place-shows-overdue-object.md) | a tester of the clients |
| fixed | [The restore of one prefix opened a place that another had half written](prefix-restore-opens-torn-place.md) | a tester of the fixes |
| fixed | [A disk counted as proven before it had synced what its catch-up had learnt](proven-before-catch-up-is-synced.md) | a tester of the fixes |
| fixed | [After a long pause, a Redis subscriber missed changes and stayed connected](psubscribe-misses-changes.md) | a tester of the clients |
| fixed | [`put-back` brings back a value that was overwritten and deleted](put-back-undeletes.md) | an outside tester |
| fixed | [A value that was read went back after its home was destroyed](read-shows-write-that-home-loses.md) | an outside tester |
| fixed | [A second recovery served a given-up write from a disk that had lost its record](recordless-disk-serves-given-up-write.md) | a developer |
| fixed | [An orphan that restarted in a merge could bring a deleted object back](recover-again-undeletes.md) | a tester of the fixes |
| fixed | [After `recover`, a name was created again with a lower version](recover-lowers-versions.md) | an outside tester |
| fixed | [A repeated `recover` gave out one version for two values](recover-reuses-version.md) | an outside tester |
| fixed | [`recover` brought back released locks from a replaced member that was cut off](recover-undeletes-from-cut-off-collector.md) | a tester of the fixes |
| fixed | [A stand-in took deleted objects from a set-aside disk](recover-undeletes-into-stand-in.md) | a tester of the fixes |
| fixed | [`recover` could bring back an object that was updated around the last collection](recover-undeletes-just-updated.md) | a tester of the fixes |
| fixed | [Ending a rebooted server's wait brought deleted objects back](recover-undeletes.md) | a tester of the core |
| fixed | [A recovery from a copy that was catching up served parts of transactions](recovery-tears-transactions.md) | a model |
| fixed | [A Redis key outlived its date by as long as its write had stalled](redis-date-outlived.md) | a tester of the clients |
| fixed | [An inline Redis command stored other bytes than Redis would](redis-inline-escapes.md) | the outside review |
| fixed | [`EXPIREAT` with `GT` or `LT` answered at random for a key's own date](redis-same-date-gt-lt.md) | a tester of the fixes |
| fixed | [Refusals pushed a write's tag range far ahead of the clock](refusals-push-tag-range.md) | the outside review |
| fixed | [A watch showed a number after its client's add had found none](refused-add-unknown-to-watches.md) | the tester of clients |
| fixed | [`recover` applied a transaction that had failed its condition](refused-commit-applied-by-recover.md) | a tester |
| fixed | [After an outage of four seconds, go-redis and ioredis stayed connected with no subscription](refused-subscription-is-forgotten.md) | CI |
| fixed | [An object that a rescue had taken as a tag alone never expired](rescued-tag-never-expires.md) | a tester of the fixes |
| fixed | [A `restart` that had done part of its work said that nothing was changed](restart-exits-1-after-restarting.md) | a review of the known issues |
| fixed | [A stand-in that restarted during `recover` brought deleted objects back](restarted-heir-undeletes.md) | an outside tester |
| fixed | [A restore made unrelated objects expire seconds late](restore-collects-closed-ballots.md) | a tester of the fixes |
| fixed | [A restore into an earlier release's servers left half a transaction](restore-into-last-release-tears-place.md) | the tester of the operator's tools |
| fixed | [`restore --existing keep` undid half of a transaction](restore-keep-duplicates-moved-objects.md) | an outside tester |
| fixed | [`restore --existing keep` duplicated an object whose place its listing had missed](restore-keep-misses-whole-place.md) | a tester of the fixes |
| fixed | [A restore lowered the versions of names that were just used in the new cluster](restore-lowers-used-names.md) | a tester of the fixes |
| fixed | [A restore lowered versions if a member missed the end of its collection](restore-lowers-versions-after-kill.md) | a tester of the operator's tools |
| fixed | [A restore lowered versions, which users fence with](restore-lowers-versions.md) | the outside review |
| fixed | [A condition that failed as a restore began kept a deleted lock under its floor](restore-misses-early-renewal.md) | a tester of the fixes |
| fixed | [A restore undid half of a transaction that was confirmed while it ran](restore-mixes-written-place.md) | a tester of the fixes |
| fixed | [The restore of a prefix undoes half of a transaction](restore-of-prefix-duplicates-moved-object.md) | a tester of the fixes |
| fixed | [Snapshots show parts of transactions during a restore](restore-shows-torn-transactions.md) | an outside tester |
| fixed | [Failing conditions kept deleted locks under a restore's floor](restore-skips-asked-for-locks.md) | a tester of the fixes |
| fixed | [A restore that began within 12 s of the old cluster's stop lowered versions](restore-soon-after-stop-lowers-versions.md) | a tester of the operator's tools |
| fixed | [A stall during a restore made objects expire late](restore-stretches-expiry.md) | a tester of the operator's tools |
| fixed | [Reads during a restore brought a tombstone back, and a lock then got a lower version](restore-tombstone-comes-back.md) | a tester of the operator's tools |
| fixed | [A member that was voted out during a restore came back with its tombstones, and locks got lower versions](restore-voted-out-member-returns.md) | a tester of the operator's tools |
| fixed | [A restore wrote an object that had expired while it waited](restore-writes-expired-object.md) | a tester of the operator's tools |
| fixed | [A machine that was resumed from a snapshot passed every check](resumed-snapshot.md) | the outside review |
| fixed | [A retried write was acknowledged under a version older than the object's last delete](retry-adopts-guess-under-tombstone.md) | the simulator |
| fixed | [`restart --all` counted a server that it had skipped as restarted](roll-counts-skipped-servers.md) | a tester of the operator's tools |
| fixed | [A headset's writes made everyone's read of its place come back empty](security-place-sum-cancels.md) | the outside review |
| fixed | [A second recovery served a write from a set-aside disk that had been given up](set-aside-disk-undoes-later-write.md) | a developer |
| fixed | [Snapshots that shared a catch-up showed older values than their client had seen](shared-snapshot-goes-backward.md) | a tester of the fixes |
| fixed | [A listing lacked a name that its client had created while it read another](short-listing-goes-back.md) | a tester of the clients |
| fixed | [An update was applied again after a recovery by a slow clock](slow-heir-repeats-update.md) | reading |
| fixed | [An orphan that became a warm-up passed for a copy with no gaps](sifted-orphan-passes-for-gapless.md) | a seed |
| fixed | [A snapshot that was open across a recovery could show a torn place](snapshot-across-recovery-is-torn.md) | a tester |
| fixed | [A `Snapshot` behind a `GetMany` was older than a finished `Get`](snapshot-behind-getmany-goes-backward.md) | an outside tester |
| fixed | [A watch showed an older value than a finished `SnapshotPlace`](snapshotplace-unknown-to-watches.md) | an outside tester |
| fixed | [A witness from before a downgrade vouched for an old disk](stale-witness-after-downgrade.md) | a tester of the fixes for upgrades |
| fixed | [`status` said that shards were serving while every read failed](status-serving-behind-tcp-cut.md) | a tester |
| fixed | [One flipped bit dropped the last commit, and a read was stale](store-last-commit-flip.md) | the outside review |
| fixed | [A Redis subscription to a deleted key could miss a write and a delete](subscribe-misses-collected-change.md) | a tester of the fixes |
| fixed | [A sweep could count an agreement that a catch-up had not restored](sweep-counts-forgotten-horizon.md) | a developer, by reading |
| fixed | [An object whose tag had travelled alone never expired](tag-alone-never-expires.md) | a tester of the fixes |
| fixed | [In TypeScript, a `getMany` with a name twice showed it older than a watch had](ts-getmany-repeated-name.md) | a tester of the clients |
| fixed | [In TypeScript, a listing gave a name just after its client's delete had returned](ts-listing-races-delete.md) | a tester of the clients |
| fixed | [In TypeScript, totals went backward after a `getMany` had returned](ts-totals-go-back-after-getmany.md) | a tester of the fixes |
| fixed | [With five copies, an object that was shown as expired comes back when its home is recovered](unchosen-renewal-outlives-home.md) | the developer of the rule for reads |
| fixed | [A client forgot its oldest unknown writes, which could then undo later ones](unknown-writes-forgotten.md) | a review of the conditions |
| fixed | [An `Unordered` client's watch was older than its finished commit](unordered-commit-watch-goes-backward.md) | an outside tester |
| fixed | [After an unordered client's paged listing, its watch showed a deleted object](unordered-pages-order-no-events.md) | the test that draws every call |
| fixed | [An add that was retried across a recovery counted twice](update-applied-twice-after-home-lost.md) | an outside tester |
| fixed | [An add that `recover` seemed to lose took effect later](update-lands-after-recover.md) | an outside tester |
| fixed | [One add is counted twice across the upgrade from c008a149](upgrade-counts-add-twice.md) | an outside tester |
| fixed | [After an upgrade, `recover` took acknowledged puts for given up](upgrade-gives-up-puts-since-recovery.md) | a tester |
| fixed | [An upgrade took an old disk for proven](upgrade-proves-old-disk.md) | a tester of the core |
| fixed | [An upgrade took a disk of a moment before for proven](upgrade-trusts-slightly-old-disk.md) | a tester of the core |
| fixed | [An old disk took its seat back from a stand-in, and brought back deleted objects](voted-out-old-disk-undeletes.md) | a tester of the fixes |
| fixed | [A write was started after its caller had hung up](write-outlives-its-caller.md) | a tester of the clients |
| fixed | [`Update` returned an object that said it never expires](update-forgets-expiry.md) | a tester of the clients |

## Crash or hang

| state | bug | found by |
| --- | --- | --- |
| **open** | [After one lost race, a key's `MGET`s and transactions crawl for as long as the load lasts](redis-line-never-ends.md) | a tester of Redis clients |
| **open** | [After a short outage, most of a shared client's `Transact`s of one object fail for good](transacts-never-recover-from-outage.md) | a tester of the clients |
| **open** | [With names near their limit, a burst of large writes takes every server past the chart's 2 GiB](full-names-outgrow-pods-memory.md) | a tester of overloads |
| **open** | [`recover` hangs without a word, if the only survivor has restarted](recover-hangs-at-lone-survivor.md) | a tester of recoveries |
| **open** | [One held place keeps its whole shard at two copies, and stops a drain](held-place-keeps-shard-degraded.md) | a tester of recoveries |
| **open** | [A backup never ends while one log is appended to at 3 MB a second](backup-chases-busy-log.md) | a tester of backups |
| **open** | [A disk that has caught up can still be set aside for its past](caught-up-disk-refused-late.md) | a tester of the core |
| **open** | [A server with a far copy never ends its drain while the home is dark](far-copy-drain-never-ends.md) | an outside tester |
| fixed | [One visitor's write of 20 bytes froze the plaza for everybody](one-write-freezes-plaza.md) | a tester of the examples |
| fixed | [A Redis client that reached a replacement server early failed every command from then on](early-select-spoils-connection.md) | a tester of Redis clients |
| fixed | [The controller dropped its note of a server whose EC2 instance was shutting down](controller-drops-note-at-shutdown.md) | a tester of the operator's tools |
| fixed | [After an outage, a place with many expiring logs served no call again](expired-logs-stop-place.md) | a tester of logs |
| fixed | [A long cut just after a log's delete or trim stopped its place for good](long-cut-after-trim-stops-place.md) | a tester of logs |
| fixed | [A `GetMany` and a put in every frame froze the client's watch of that place](frames-of-getmany-freeze-watch.md) | a tester of the clients |
| fixed | [After a stall, a Go client that appended to many logs never recovered](appends-never-recover-from-stall.md) | a tester of the fixes |
| fixed | [One lost reply failed a backup to S3, and a stall hung it](backup-fails-on-ordinary-s3.md) | the outside review |
| fixed | [`backup` hung if its token came through a named pipe](backup-hangs-on-token-pipe.md) | a tester of the fixes |
| fixed | [A backup to a web page succeeded, and three more faults at the edge of S3](backup-to-a-web-page.md) | a tester of the fixes |
| fixed | [After a power cut, a bad sector under an unacknowledged write stopped its whole shard](bad-sector-deadlocks-catch-up.md) | a tester of the fixes |
| fixed | [One bad sector in the log's tail cost five failed starts and every vote](bad-tail-sector-crash-loop.md) | a developer |
| fixed | [A server on a nearly full disk never caught up, though the data fitted](catch-up-on-full-disk.md) | a tester of the core |
| fixed | [A member that died during a catch-up held up shards that it was not in](catch-up-starved-by-dead-member.md) | a tester of the fixes |
| fixed | [A checkpoint could take a nearly full disk's last room, and stop its server](checkpoint-fills-disk.md) | not recorded |
| fixed | [A C# program could crash or hang as it exited, just after `Dispose`](ci-mono-crashes-at-exit.md) | CI |
| fixed | [A replacement threw away half a minute of copying](ci-stand-in-discards-warm-up.md) | CI |
| fixed | [On a slow uplink, a large put never succeeded, whatever its deadline](client-slow-uplink.md) | the outside review |
| fixed | [In TypeScript, one refusal of a large merged group blocked its name for good](client-ts-queue-wedge.md) | the outside review |
| fixed | [On a thin link, the TypeScript client never got a place's state](client-ts-slow-downlink.md) | the outside review |
| fixed | [A short pause of a slow uplink threw a large put away](client-upload-pause.md) | CI on an overloaded machine |
| fixed | [After a headset changed networks, many of its watches were silent for 15 minutes](client-watches-after-roam.md) | the outside review |
| fixed | [After two fast clocks were set right, updates were refused for days](clock-fast-pair-blocks-updates.md) | CI |
| fixed | [After two fast clocks were set right, new objects did not expire for days](clock-fast-pair-stops-expiry.md) | the outside review |
| fixed | [A server whose log had lost its reader died at its next line](closed-log-kills-servers.md) | an outside tester |
| fixed | [A dead stand-in blocked the fall to three copies, and every drain after it](core-dead-stand-in-blocks-shrink.md) | the outside review |
| fixed | [A drain's pace ignored the number of objects](core-drain-pace-ignores-objects.md) | a tester of the core |
| fixed | [In a fall to three copies, servers disagreed about a dead one that some had never seen](core-fall-in-copies-disagrees.md) | the outside review |
| fixed | [One server that reached only its own region blocked that region's drains](core-half-cut-newcomer-blocks-drain.md) | the outside review |
| fixed | [With one server dead, listings and backups failed for good behind a run of tombstones](core-listing-fails-behind-tombstones.md) | the outside review |
| fixed | [Locks in a place starved its tombstone GC](core-locks-starve-tombstone-gc.md) | the outside review |
| fixed | [A server that stood in for its own lost copy left its shard unsettled](core-stand-in-for-itself.md) | the outside review |
| fixed | [A place whose transactions waited for room took no more writes](crowded-place-never-resumes.md) | not recorded |
| fixed | [After a failed renewal, C#'s `ReleaseAsync` slept](csharp-release-sleeps-after-outage.md) | an outside tester |
| fixed | [A dark region's copies are not made again while the other servers keep being replaced, restarted or paused](dark-region-wait-starts-again.md) | a tester of the core |
| fixed | [Deleting objects on full servers used up their disks, and they exited and could not restart](deletes-kill-full-servers.md) | the tester of the core |
| fixed | [A dead far copy gets no stand-in while the last server outside the home drains](far-copy-not-replaced.md) | an outside tester |
| fixed | [A busy server crashed when many clients started watching at once](first-watches-crash-server.md) | a tester of overloads |
| fixed | [After a power cut, servers with very full disks never caught up](full-disks-never-catch-up.md) | the tester of the core |
| fixed | [A stopped place didn't hear the operator's `put-back`](full-queue-drops-put-back.md) | not recorded |
| fixed | [A handover waited without limit for a value that gave I/O errors](handover-waits-for-io-error.md) | a developer |
| fixed | [A held place and a left-out copy wait for each other](held-place-stops-its-shard.md) | a tester |
| fixed | [A read of the disk could hang unnoticed](hung-read-not-reported.md) | a developer |
| fixed | [An interrupted overwrite could not be finished](interrupted-overwrite-cannot-finish.md) | a tester of the fixes |
| fixed | [In a Kubernetes upgrade, one damaged disk left shards without a majority at the next restart](known-restart-new-address.md) | the outside review |
| fixed | [A server's successor never found two peers that were paused while it was replaced](known-sleepers-unfound.md) | the outside review |
| fixed | [A large commit made a slow but healthy disk look stalled](large-commit-looks-stalled.md) | the outside review |
| fixed | [The last server that knows the cluster ends its drain](last-drain-forgets-cluster.md) | the reviewer of changed tests |
| fixed | [One listing with a reserved prefix crashed a server](listing-reserved-prefix-crashes-servers.md) | an outside tester |
| fixed | [The `recover` that a rebooted only heir asks for hangs while it is alone](lone-only-heir-recover-hangs.md) | a tester |
| fixed | [Servers with frequent hiccups never gave up a dead link](loop-dead-links-kept.md) | the outside review |
| fixed | [After a firewall had rejected their traffic, servers never met again](loop-rejecting-partition.md) | the outside review |
| fixed | [Quiet watches used up the budget for calls](loop-watch-budget.md) | the outside review |
| fixed | [One write to a much-watched object took a server to 3 GB](loop-watch-memory.md) | the outside review |
| fixed | [A client that kept reading got no watch events](loop-watch-starved.md) | the outside review |
| fixed | [A client that kept creating counters never got its place, and in C# its puts hung](new-counters-starve-place.md) | a tester of the fixes |
| fixed | [An older build started on this one's disks, and then couldn't serve a contended place](old-build-hangs-on-contended-place.md) | a tester of the fixes |
| fixed | [One shard that is out of reach blocks the drains of healthy servers](one-shard-strands-every-server.md) | a tester of the fixes |
| fixed | [An only heir that drained could not hand its shard to another region](only-heir-cannot-leave-its-region.md) | a developer |
| fixed | [A large pipeline from a blocking Redis client hung, and was then half applied](ops-redis-long-pipeline.md) | the outside review |
| fixed | [A former far copy that had missed a collection could never be the far copy again](outdated-far-copy-blocks-its-seat.md) | a tester of the fixes |
| fixed | [Snapshots that were too large were read whole before they were refused](oversized-snapshots-exhaust-server.md) | an outside tester |
| fixed | [A client that never stops adding or committing starves its own watch of a sequenced place](own-adds-starve-whole-batches.md) | a tester |
| fixed | [In Go, an owner's write could spin until its deadline](owner-write-spins.md) | a tester of the clients |
| fixed | [A connection with paced events stopped for good](paced-connection-deadlocks.md) | an outside tester |
| fixed | [After a recovery, a shard that survives a region never got a far copy](passed-over-far-copy-never-joins.md) | an outside tester |
| fixed | [`backup -` and `restore -` ignored signals while their pipe blocked](pipe-ignores-signals.md) | the outside review |
| fixed | [The release of a held place crashed a server, in a space with a home](put-back-of-hold-crashes-server.md) | a tester of the fixes |
| fixed | [A page that carried steps froze a server](read-page-steps-freeze-server.md) | an outside tester |
| undone | [A rebooted server waits for a member whose disk has been set aside](reboot-beside-death-waits.md) | an outside tester |
| fixed | [A recovery crashed a former far copy that was taking its seat back](reclaiming-heir-crashes.md) | the simulator |
| fixed | [`recover` copied a set-aside disk onto the same disk until its server died](recover-fills-own-disk.md) | a tester of the operator's tools |
| fixed | [`recover` hung in a cluster that was half upgraded](recover-hangs-in-rolling-upgrade.md) | a tester |
| fixed | [Beside a handoff, a `recover` of over a minute began its merges again and again](recover-never-ends-beside-handoff.md) | a tester of the fixes |
| fixed | [`Release` waited for the whole time to live](release-outlasts-deadline.md) | the tester of clients |
| fixed | [A home that came back after its recovery left shards on one copy for good](returned-home-blocks-recovered-shards.md) | a tester |
| fixed | [An orphan's saved values kept its shard short of a copy for minutes](saved-entries-block-repair.md) | the outside check |
| fixed | [In a space with transactions, a server's watchers of a place could stop for good](sequenced-watch-stuck-after-reset.md) | the outside check |
| fixed | [A crowd of slow watchers was cut off again and again, and never got a large value](slow-crowd-never-served.md) | a tester of the fixes |
| fixed | [A disk that wrote under 1 MB a second was taken for stalled](slow-disk-taken-for-stalled.md) | a developer |
| fixed | [A server whose log wasn't read hung](stalled-log-hangs-servers.md) | an outside tester |
| fixed | [A stand-in filled its disk with a backfill, and every put was refused](stand-in-fills-its-disk.md) | the outside review |
| fixed | [An unreadable sector under a value made its server exit after every start](store-bad-sector-crash-loop.md) | the outside review |
| fixed | [A bad sector that might hide a commit kept its server from starting](store-bad-sector-in-tail.md) | the outside review |
| fixed | [Deleting from full servers killed them, and they could not start again](store-cleaner-fills-disk.md) | the outside review |
| fixed | [A burst of changes of expiry filled the disks, and those servers could not start again](store-expire-fills-disks.md) | the outside review |
| fixed | [On half-full disks, one set-aside disk stopped every put in the cluster for good](store-set-aside-blocks-writes.md) | the outside review |
| fixed | [Read errors under one object on two disks kept a rebooted server from voting](two-bad-sectors-stop-catch-up.md) | a tester of the fixes |
| fixed | [A recovered shard of two members retracted no damaged write](two-heirs-retract-nothing.md) | a developer |
| fixed | [A far stand-in that had lost its seat before it was filled could never be the far copy again](unfilled-far-copy-blocks-its-seat.md) | a tester of the fixes |
| fixed | [Enough unknown commits hung all of a Go client's writes](unknown-commits-hang-client.md) | an outside tester |
| fixed | [Across a partial cut, rival sequencers starved each other](updates-duel-across-a-cut.md) | the outside review |
| fixed | [With slow disks, rival updates of one object never ended](updates-duel-on-slow-disks.md) | a tester of the core |
| fixed | [Failing updates kept a last member from calling its data safe](updates-keep-handoff-outdated.md) | a developer |
| fixed | [With many watched rooms, an overload of 8 s became an outage that did not end](watched-places-prolong-overload.md) | a tester of overloads |
| fixed | [With many watched objects, an overload of 8 s went on after its cause had gone](watches-prolong-overload.md) | a tester of overloads |
| fixed | [After `confirm-time` beside a cut-off home, the heal left every server in doubt](word-beside-running-home-never-heals.md) | an outside tester |
| fixed | [With transactions, writers drove a filling server through its reserve](writers-stop-full-servers.md) | an outside tester |
| fixed | [Writes after an unknown commit failed, or crashed the application](writes-after-unknown-commit-fail.md) | an outside tester |

## Security

| state | bug | found by |
| --- | --- | --- |
| fixed | [A log that was named as its player's prefix had no quota](log-at-prefix-escapes-quota.md) | a tester of the clients |
| fixed | [After `restore --prefix` into a new cluster, revoked tokens read and wrote again](restore-of-prefix-lifts-revocations.md) | a tester of backups |
| fixed | [`--token-file` was ignored while `THESEUS_TOKEN` was set](token-variable-beats-flag.md) | a tester of the commands |
| fixed | [A server of 0.4 joined after `revoke`, and served the revoked tokens](old-server-lifts-revocation.md) | a tester of tokens |
| fixed | [A backup by 0.4's program lacked the revocations](old-backup-drops-revocations.md) | a tester of backups |
| fixed | [After a restart, `revoke` succeeded beside servers of 0.4, which went on serving the token](restart-forgets-old-servers.md) | a tester of the fixes |
| fixed | [One put of an odd name split a half-upgraded cluster](record-name-splits-upgrade.md) | a tester of the fixes |
| fixed | [A refused append ended the way back to 0.4](refused-append-ends-way-back.md) | a tester of the fixes |
| fixed | [One `INCR` by a token that could only add closed a place for everybody](add-token-closes-any-place.md) | a tester |
| fixed | [A token learnt which forbidden names exist, by withdrawing commits that named them](withdrawal-tells-forbidden-names.md) | a tester |
| fixed | [Withdrawn appends escaped `new_names_per_s`](withdrawn-appends-fill-names.md) | a tester |
| fixed | [A token that could only read made the servers store its keys](read-only-token-stores-keys.md) | a tester |
| fixed | [In a partition, `revoke --forget-after` revoked nobody, and said that it had](forget-after-skips-revocation.md) | a tester |
| fixed | [`revoke` exited 0 and banned nobody, if its list had Windows line ends](revoke-takes-windows-line-ends.md) | a tester |
| fixed | [With a fast clock at the login service, a second `revoke` ended nothing](second-revoke-misses-ahead-token.md) | a tester of the clients |
| fixed | [Beside 4,096 other players, a token from a fast clock escaped its ban](crowd-hides-ahead-token.md) | a tester of the clients |
| fixed | [`revoke` succeeded, and a token from a fast clock never stopped working](future-token-escapes-ban.md) | a tester of known issues |
| fixed | [On a full cluster `revoke` always failed, and other servers went on serving the tokens](full-cluster-fails-revoke.md) | a tester |
| fixed | [A server of 0.4 joined after `revoke`, and served the revoked tokens](old-server-lifts-revocation.md) | a tester |
| fixed | [A backup by 0.4's program lacked the revocations](old-backup-drops-revocations.md) | a tester |
| fixed | [A ban missed a server that couldn't read the list](ban-misses-half-cut-server.md) | a tester |
| fixed | [One reader's dropped watches made a server refuse others'](abandoned-place-loads-refuse-watches.md) | an outside tester |
| fixed | [After one put, a log's appends escaped the limit on new names](append-escapes-new-names-limit.md) | an outside tester |
| fixed | [A dropped watch of a place kept the place's values in memory](dropped-place-watches-fill-server.md) | an outside tester |
| fixed | [A transaction's change of expiry escaped the byte rate](expire-step-escapes-limits.md) | an outside tester |
| fixed | [An unfinished body kept its connection for 20 s after its token ended](expired-token-lingers.md) | a review of the documented limits |
| fixed | [A token wasn't charged for the values that its changes of expiry stored](expiry-escapes-byte-rate.md) | a tester of the fixes |
| fixed | [Tiny commits whose checks failed each held a copy of a large value](failed-commits-copy-large-value.md) | an outside tester |
| fixed | [A thousand tiny conditional puts took 1 to 3 GB of a server's memory](failed-conditions-fill-server.md) | a tester of the fixes |
| fixed | [A withdrawal read the whole value, and nobody was charged](flush-escapes-byte-rate.md) | a tester of security |
| fixed | [Refused commits with many steps held up a server](frames-of-steps-starve-server.md) | an outside tester |
| fixed | [Tiny commits behind a large put took over 1.5 GB](fresh-value-escapes-read-budget.md) | a tester of the fixes |
| fixed | [Recorded gossip could be replayed](gossip-replay.md) | a review of the documented limits |
| fixed | [Failing conditions that timed out were not charged](hasty-conditions-escape-byte-rate.md) | a tester of tokens |
| fixed | [An admitted HTTP connection could have any number of forged tokens checked](http-forged-tokens.md) | a tester of security |
| fixed | [16 KB of HTTP header still took about 400 KB](http-headers-memory.md) | a tester of security |
| fixed | [An HTTP connection that didn't read its pages outlived its token](http-unread-pages-outlive-token.md) | a tester of security |
| fixed | [Watches that were dropped just after their read escaped the byte rate](late-drops-escape-byte-rate.md) | a tester of the fixes |
| fixed | [Dropped watches filled a server's memory](loop-unwatch-memory.md) | the outside review |
| fixed | [Watches that were dropped at once escaped a token's byte rate](loop-watch-churn.md) | the outside review |
| fixed | [A page's receipt told when a forbidden object was written](page-tells-write-times-of-forbidden-names.md) | an outside tester |
| fixed | [A read-only token's pages held up everybody's calls](pages-of-small-objects-freeze-servers.md) | a tester of the fixes |
| fixed | [A read-only token's commits filled the memory for names](read-only-checks-fill-names.md) | an outside tester |
| fixed | [A read-only token's small snapshots took gigabytes, free of charge](read-only-token-fills-servers.md) | an outside tester |
| fixed | [A Redis command was parsed again for every byte that arrived](redis-parses-again.md) | a tester of security |
| fixed | [Refused HTTP commits held up a server](refused-json-starves-server.md) | a tester of tokens |
| fixed | [One token took every server past 2 GiB with changes of expiry](security-expire-exhausts-memory.md) | the outside review |
| fixed | [One token held all of a server's connections over HTTP, even after it expired](security-http-holds-connections.md) | the outside review |
| fixed | [A write-only token learnt a counter's value from a version](security-keep-ttl-leaks.md) | the outside review |
| fixed | [TLS key updates froze a server](security-key-updates-stall.md) | the outside review |
| fixed | [One token's nested place watches made a server refuse everyone else](security-nested-places.md) | the outside review |
| fixed | [Any token could learn whether a space exists](space-names-leak.md) | a review of the documented limits |
| fixed | [Any token could keep an operator's commands out](spaces-call-locks-operator-out.md) | an outside tester |
| fixed | [A change of expiry with a short time limit was never charged](timed-out-expiry-escapes-byte-rate.md) | a tester of the fixes |
| fixed | [Reads that timed out were not charged](timed-out-reads-escape-byte-rate.md) | a tester of the fixes |
| fixed | [A stranger's certificate chain cost 250 ms of CPU, and a few a second stopped the cluster](tokenless-cert-chain-stops-cluster.md) | a tester of security |
| fixed | [Steps in a hello took memory before any token was shown](tokenless-hello-with-steps-takes-memory.md) | an outside tester |
| fixed | [WebSocket pings before the hello made honest calls fail](tokenless-websocket-pings.md) | a tester of security |
| fixed | [Pings, lists of members and refused requests had no limit](unmetered-requests.md) | a review of the documented limits |
| fixed | [Half a text message kept a WebSocket open, beyond its token's limit and life](websocket-text-leaks-connections.md) | a tester of security |

## Failed calls

| state | bug | found by |
| --- | --- | --- |
| **open** | [A large `MGET` of one place fails, where release 0.4 served it](large-mget-fails-in-place.md) | a tester of Redis clients |
| **open** | [A `DEL` of many keys fails, because one rival deleted them first](del-fails-after-one-rival.md) | a tester of Redis clients |
| **open** | [A long `MGET` or `DEL` outruns an ordinary token's rate](long-mget-outruns-its-token.md) | a tester of Redis clients |
| **open** | [After one large update times out on a thin link, its client can never write that object again](withdrawal-resends-large-value.md) | a tester of the clients |
| **open** | [While the login service is down, a client with a valid token can't change servers](login-outage-strands-clients.md) | a tester of tokens |
| **open** | [Puts and appends at frame rate fail if the log has the object's name](log-shares-queue-with-object.md) | a tester of logs |
| **open** | [A hidden tab loses the objects that it owns](hidden-tab-stops-renewing.md) | a tester of browsers |
| **open** | [After a minute without network, one server's death fails a page's calls](redials-slow-browsers-failover.md) | a tester of browsers |
| **open** | [In C#, a snapshot of an object and its `/owner` deadlocks the owner's put](csharp-snapshot-deadlocks-owner.md) | a tester of the clients |
| **open** | [After an `UpdateAsync` runs out of time, a game's code goes on in another thread](csharp-update-ends-on-other-thread.md) | a tester of the clients |
| **open** | [A token with a small `bytes` limit can never read a log of short lines](byte-limit-stops-log-readers.md) | a tester of logs |
| **open** | [On a full cluster, a delete with an `Idempotency-Key` is refused](keyed-delete-refused-when-full.md) | a tester of HTTP |
| **open** | [A page's burst of writes ends in 504s, with no fault](browser-burst-outlives-tickets.md) | a tester of HTTP |
| **open** | [After appends with an `Idempotency-Key`, listing twenty objects takes 20 s](keyed-appends-make-listing-crawl.md) | a tester of logs |
| **open** | [One space can take all of a server's followed logs](one-space-takes-all-followed-logs.md) | a developer |
| **open** | [With many watches, calls fail for about 10 s after a surge](watches-slow-recovery-from-surge.md) | a developer |
| **open** | [Short-lived counters' records still pile up, with transactions or on starved servers](counters-records-still-pile-up.md) | a developer |
| **open** | [In an overload of large Redis writes, servers do a tenth of what they can](refused-redis-writes-starve-server.md) | a tester of overloads |
| **open** | [With one member dead, a restart leaves puts with a time to live unknown](ttl-put-unknown-after-restart.md) | a tester of known issues |
| **open** | [In LXC or systemd-nspawn containers, one machine's death takes shards' majorities](containers-hide-shared-machine.md) | a tester of placement |
| **open** | [Half the shards get two copies on one machine, though three others could hold them](one-machine-region-gets-two-copies.md) | a tester of placement |
| **open** | [A space never moves away from a sick server, and `status` says "Settled"](sick-member-stops-move.md) | a tester of placement |
| **open** | [A server at 96% fills its neighbour past 100%, and writes are refused](shedding-fills-neighbour.md) | a tester of placement |
| **open** | [Servers that share a machine's disk say 35% when it is 80% full](shared-disk-hides-fullness.md) | two testers of placement and disks |
| **open** | [A new space puts half its shards on a server that is over 90% full](new-space-seats-nearly-full-server.md) | a tester of placement |
| **open** | [With five copies, a paused server's region never gets its shards back](paused-server-loses-half-its-shards.md) | a tester of placement |
| **open** | [A server that only relays stays ready while it is cut off from all the data](cut-off-relay-stays-ready.md) | a tester of lists of regions |
| **open** | [Behind a balancer for both HTTP and Redis, a draining server closes its ports too soon](two-checks-halve-the-linger.md) | a tester of Redis and HTTP |
| **open** | [`theseus drain` ends up to 15 s after the server has exited](drain-reports-15s-late.md) | a tester of the commands |
| **open** | [A backup of an idle, healthy cluster fails on its own token's rate](backup-starves-under-token-limit.md) | a tester of backups |
| **open** | [With 65,536 shards, a server that holds 2 MB misses its notice](many-shards-stall-drain.md) | a tester of overloads |
| **open** | [When a whole region runs out of notice, one newcomer takes nearly all its seats](stand-ins-pile-on-first-newcomer.md) | a benchmark |
| **open** | [A stall of CI's one disk fails whichever tests are timing a call](ci-shared-disk-stalls.md) | CI |
| **open** | [After a false `confirm-time`, the time stays in doubt while a server is dead](false-word-beside-dead-server.md) | a developer |
| **open** | [Objects that a full member has missed can't be read while another member is dead](full-and-behind-beside-dead-member.md) | a tester of the fixes |
| **open** | [A put that is under way when the disks fill stops its place's reads and deletes](full-disks-stop-a-place.md) | an outside tester |
| **open** | [With a lead, a time that a server has given up stays in its vote logs, and a later death fails writes](given-up-time-stays-in-vote-logs.md) | a tester of the fixes |
| **open** | [A Redis pipeline whose caller closes its side as it sends is sometimes refused](half-closed-pipeline-refused.md) | the tester of clients |
| **open** | [After a clock has gone back, updates of expiring objects wait for a dead member](horizon-ahead-beside-dead-member.md) | the simulator |
| **open** | [A large move raises p99 past three times calm](large-move-raises-p99.md) | a benchmark |
| **open** | [A new space waits for a founder with amnesia](new-space-waits-for-amnesiac.md) | its developer |
| **open** | [A half-full set-aside disk that a recovery left out blocks its own saving](overruled-set-aside-fills-disk.md) | a tester of the fixes |
| **open** | [Reading ahead for long Redis `DEL`s fills the shared backlog, and other callers' `DEL`s fail](read-ahead-refuses-staying-callers.md) | a tester of the fixes |
| **open** | [A restore fails if one value takes over 20 s to cross its link](restore-needs-value-in-20s.md) | a developer |
| not seen since | [Calls stalled for seconds in some benchmarks with homes](stalls-with-homes.md) | a benchmark |
| **open** | [`revoke --forget-after`, with nobody ever revoked, ends the way back to 0.4](empty-forget-ends-way-back.md) | a tester of the fixes |
| fixed | [A cut-off server began to take seats, by a plan that was a moment old](stale-plan-takes-seat-behind-cut.md) | a search for flaky tests |
| fixed | [In a cut-off home, a server that paused for 4 s didn't get the time back](paused-home-never-regains-time.md) | a tester of lists of regions |
| fixed | [A crowd that joined one log stalled its servers](crowd-of-followers-stalls-servers.md) | a tester of logs |
| fixed | [Followers of a dark home's logs kept other spaces' followers waiting](dark-home-holds-up-other-followers.md) | a tester of logs |
| fixed | [Followers on slow links kept the followers of other logs waiting](slow-followers-hold-up-others.md) | a tester of logs |
| fixed | [While slow clients caught up on one log, a new follower of any other got nothing for 20 s](slow-followers-stall-others.md) | a tester of tokens |
| fixed | [A log that kept 1,000 entries filled its servers with tombstones](busy-log-fills-names.md) | a tester of overloads |
| fixed | [Counters that lived for 2 s piled up until the servers refused new names](counters-leave-records-behind.md) | a tester of overloads |
| fixed | [Just after `init`, another server refused a new space as invalid](space-refused-just-after-init.md) | a search for flaky tests |
| fixed | [One cut upload ended a backup, if the storage answered it with 400, 499 or 524](s3-cut-upload-not-repeated.md) | a tester of the operator's tools |
| fixed | [An upgrade from 50514f07 moved two copies of a shard onto one machine](upgrade-puts-two-copies-on-one-machine.md) | a tester of the operator's tools |
| fixed | [`Own` reported a denial as *unavailable*, so a player retried for ever](denied-own-says-unavailable.md) | a tester |
| fixed | [A client's own burst of reads cost it the objects that it owned](burst-costs-owner-its-lock.md) | a tester of the clients |
| fixed | [If a client's server died during a burst, hundreds of its writes ended as unknown](death-in-a-burst-leaves-writes-unknown.md) | a tester of the clients |
| fixed | [Most of a burst of gets failed at once on an idle cluster](burst-of-gets-is-refused.md) | a tester of the clients |
| fixed | [While a server of 0.4 ran, a backup copied four places a second, or failed](backup-crawls-during-upgrade.md) | a tester of the operator's tools |
| fixed | [After two seconds of congestion, clients went on redialling and failing calls](starved-clients-redial.md) | a tester |
| fixed | [Behind a balancer, TypeScript clients stayed at a very slow server](slow-server-behind-balancer-keeps-clients.md) | a tester of the fixes |
| fixed | [After a hiccup of its link, a watching client took 5.5 s to leave a frozen server](hiccup-makes-watchers-leave-late.md) | a tester of the fixes |
| fixed | [After a short outage, a busy client's updates of one object all failed for good](update-rounds-never-write-again.md) | a tester of the clients |
| fixed | [One death left puts with a time to live unknown](ttl-put-unknown-after-one-death.md) | a tester |
| fixed | [A far region's transactions never won a hot key](far-exec-loses-hot-key.md) | a developer |
| fixed | [An HTTP write with a key was refused if its token limited new names](key-taken-by-read.md) | a developer |
| fixed | [Sixty servers on four saturated cores stopped hearing each other after a death](saturated-fleet-goes-silent.md) | a fault test |
| fixed | [On servers that were short of CPU, a mass expiry with transactions failed other spaces' calls](mass-expiry-on-short-cpu.md) | a developer |
| fixed | [The controller missed a pod's end that fell between two watches](controller-misses-end-between-watches.md) | a tester |
| fixed | [No backup could go to storage that refuses `If-None-Match`](backup-needs-conditional-uploads.md) | a tester, by reading |
| fixed | [A backlog that is over a connection's bytes, or a token's rate, is refused in part](backlog-over-bytes-or-rate-refused.md) | the outside review |
| fixed | [A backup of large values over a slow link threw away what it received, and failed](backup-fails-on-thin-link.md) | a tester of the operator's tools |
| fixed | [A backup never finishes a large place that is being written](backup-livelocks-on-large-place.md) | an outside tester |
| fixed | [A token's backup of a prefix that ends inside a tag was denied](backup-of-part-of-tag-denied.md) | the tester of the operator's tools |
| fixed | [A backup of a space with transactions failed on a slow link](backup-of-places-fails-on-slow-link.md) | an outside tester |
| fixed | [A backup of places fails on a slow link if they are written at all](backup-of-written-places-fails-on-slow-link.md) | a tester of the fixes |
| fixed | [With the documented token, a backup of large values never finished](backup-token-livelock.md) | a tester of the operator's tools |
| fixed | [A backup over a slow link could time out again and again](backup-window-reopens.md) | CI |
| fixed | [With a slow lookup, clients behind forwarded ports stayed at a cut-off server](brief-lookup-strands-client.md) | a tester of fixes |
| fixed | [A client that kept writing in a place could not read that place](busy-client-never-gets-place.md) | a tester of the clients |
| fixed | [Overtaken snapshots of a place piled up, and failed calls](catch-ups-pile-up.md) | a tester |
| fixed | [Puts at frame rate build a backlog on a thin uplink, and fail](chains-flood-thin-uplink.md) | an outside tester |
| fixed | [During `replicas 5`, the loss of one zone takes shards' majorities](change-of-copies-hangs-on-one-zone.md) | an outside tester |
| fixed | [A transaction that began with a check made a healthy far copy's lag read over a second](checked-name-fakes-far-lag.md) | a tester of the fixes |
| fixed | [A place's watch read a sweep's first deletions one by one](ci-mass-expiry-reads.md) | CI |
| fixed | [One lost packet ended an idle client's connection](ci-one-lost-probe-ends-a-connection.md) | CI |
| fixed | [An operator's change ended as unknown, though its server was about to refuse it](ci-refusal-ends-unknown.md) | CI |
| fixed | [A restore ran at under half of its earlier pace](ci-restore-at-half-pace.md) | CI |
| fixed | [An idle server with a full disk rewrote its data without end](cleaner-spins-and-stays-full.md) | a tester of the fixes |
| fixed | [A full, idle server rewrote its data without end, to clean up its own padding](cleaner-spins-on-padding.md) | a tester of the core |
| fixed | [After five alarms, a client could not leave a frozen server in time](client-alarms-outgrow-the-deadline.md) | a tester of the clients |
| fixed | [After a client's wall clock was set forward, one frozen server blocked a name for as long as the step](client-clock-step-blocks-name.md) | a tester of the clients |
| fixed | [One frozen server failed hundreds of a busy client's calls](client-death-fails-backlog.md) | the outside review |
| fixed | [One listing made another of the same client read its names one by one](client-listings-starve-each-other.md) | a tester of the fixes |
| fixed | [A ping that spanned a client's nap let one unknown put block its name as long](client-nap-blocks-writes.md) | a tester of the fixes |
| fixed | [A client that had stood still took an old reading for the cluster clock](client-old-clock-reading.md) | a tester of the fixes |
| fixed | [An owner took its own renewal for another's lock](client-own-lost-renewal.md) | the outside review |
| fixed | [A routing client in another region dialled its region's retired servers for ever](client-redials-retired-servers.md) | the outside review |
| fixed | [A routing client dialled a retired server for ever, if its shards had left the region](client-redials-when-shards-leave.md) | a tester of the fixes |
| fixed | [A server that ran in fits and starts failed a routing client's calls](client-routing-returns-to-fitful-server.md) | a tester of the core |
| fixed | [After one slow hello, a frozen server failed calls long afterwards](client-slow-hello-is-remembered.md) | a tester of the clients |
| fixed | [With a slow token source, one death failed the Go client's calls](client-slow-token-fails-calls.md) | a tester of the clients |
| fixed | [A device that lost its network and slept past its token lost its watches](client-stale-token-ends-watches.md) | a tester of the clients |
| fixed | [A client stays in a cut-off region, though it can reach the others](client-stays-in-cut-off-region.md) | an outside tester |
| fixed | [A Go client in a busy process never left a cut-off region](busy-process-stays-in-cut-off-region.md) | a tester of the clients |
| fixed | [A watch of a busy object starved a failed condition on it](client-watch-starves-failed-condition.md) | a tester of the fixes |
| fixed | [A client's watch of a place could keep a second reading of it from ending](client-watch-starves-place.md) | a tester of the fixes |
| fixed | [Clients stayed in another region after their own was back](clients-stay-abroad.md) | a tester of operations |
| fixed | [After a full stop, doubt about the time stopped updates in shards that had their majority](clock-doubt-stops-healthy-shards.md) | a tester of the fixes |
| fixed | [A step accepted `TTLUntil`, and ignored its clock](commit-step-ignores-ttluntil.md) | an outside tester |
| fixed | [A member that was far behind paused at every page, and fetched each value several times](comparisons-pile-up.md) | the simulator |
| fixed | [With a lead, `confirm-time` refused even when a quorum was up](confirm-time-refuses-quorum.md) | a tester of the fixes |
| fixed | [The controller kept asking a server that was cut off, and ended no wait](controller-stays-with-cut-off-server.md) | a tester |
| fixed | [A read that was lost at every member was never sent again](core-lost-read-never-resent.md) | the outside review |
| fixed | [A member that restarts two handovers late can't vouch for its votes](core-sleeper-forgets-its-votes.md) | a tester of the core |
| fixed | [A leaver that had forgotten a vote counted as two missing servers](forgetful-leaver-counts-twice.md) | the simulator |
| fixed | [A leaver's vote log was sent once, or not at all](core-vote-log-handed-on-once.md) | the outside review |
| fixed | [A place's watchers took quadratic time to leave, on the event loop](crowd-leaves-quadratically.md) | the outside review |
| fixed | [In an outage, C#'s `ReleaseAsync` took twice the client's timeout](csharp-release-outlasts-deadline.md) | a tester of the clients |
| fixed | [A cut-off home never saved its clock, so its updates failed after a restart](cut-off-home-saves-no-time.md) | an outside tester |
| fixed | [A cut-off home couldn't read a place once one of its objects expired](cut-off-home-stops-reading-a-place.md) | an outside tester |
| fixed | [Requests for one damaged value used up a source's copying rate](damaged-value-uses-copying-rate.md) | the simulator |
| fixed | [Watchers that lost their network held up others' large events for minutes](dark-crowd-starves-watchers.md) | a tester of the operator's tools |
| fixed | [Listings of a space with a dark home failed every other space's](dark-home-stops-other-listings.md) | an outside tester |
| fixed | [While one home was dark, a Go client failed its calls in the healthy spaces](dark-home-narrows-window.md) | a tester of the clients |
| fixed | [While one home was dark, a TypeScript client failed its large writes in the healthy spaces](dark-home-throttles-headsets.md) | a tester of the clients |
| fixed | [A client that uses a dark space keeps changing servers](dark-space-moves-clients.md) | a trial of spaces |
| fixed | [A dead newcomer was seated after `status` had said that another server could be lost](dead-newcomer-is-seated.md) | an outside tester |
| fixed | [For a minute after a cut had healed, a death in that region got no stand-in](death-after-healed-cut-keeps-seats.md) | an outside tester |
| fixed | [A server that dies during a cut gets no stand-in after the heal](death-during-cut-keeps-seats.md) | a tester of the fixes |
| fixed | [A place that was held back made a finished drain look failed](drain-beside-hold-false-alarm.md) | a tester of the fixes |
| fixed | [A place waited for dead members to read a proposal that had nothing in it](empty-proposal-waits-for-dead-members.md) | the simulator |
| fixed | [A volume that came back empty at a new address was awaited for three minutes](empty-volume-at-new-address.md) | the outside review |
| fixed | [One subject's changes of expiry failed other subjects' writes](expiries-starve-others-updates.md) | a tester of the fixes |
| fixed | [Objects whose name once had an update expired seconds late](expiry-late-after-update.md) | a tester of the core |
| fixed | [Objects expire seconds late if the quorum's other member missed their puts](expiry-slow-beside-lagging-member.md) | a tester of the core |
| fixed | [A client waits for a lookup before it tries the servers that it knows](failover-waits-for-lookup.md) | a tester of fixes |
| fixed | [The death of a far copy fails writes that another server's death would not](far-copy-death-fails-writes.md) | an outside tester |
| fixed | [A far copy stays behind a link that carries heartbeats but no data](far-copy-stays-behind-bad-link.md) | an outside tester |
| fixed | [A far copy that had just left couldn't take its seat again](far-leaver-cannot-return.md) | the simulator |
| fixed | [In a space with transactions, a far region never won a contended swap](far-region-starves-in-place.md) | the developer of transactions |
| fixed | [After a server with a fast clock and no saved time has rebooted, a death fails writes](fast-clock-no-saved-time-fails-retries.md) | a tester of the core |
| fixed | [A put that had done nothing ended as unknown](follower-makes-put-unknown.md) | a review of the conditions |
| fixed | [A server that woke refused a Redis write that had only just come](fresh-write-refused-after-freeze.md) | CI |
| fixed | [Behind a load balancer, one frozen server fails TypeScript calls](frozen-server-behind-balancer-fails-calls.md) | an outside tester |
| fixed | [A far copy's full disk makes the home refuse writes that never wait for it](full-far-copy-stops-home-writes.md) | an outside tester |
| fixed | [A time in the future got into every vote log, and a later death failed writes](future-seen-breaks-retries.md) | a tester of the core |
| fixed | [A `GetMany` of an object and its lock deadlocked the owner's put](getmany-deadlocks-owner.md) | an outside tester |
| fixed | [One client's concurrent reads of a place starve each other](getplace-calls-starve-each-other.md) | a tester of the clients |
| fixed | [A put that was given up made the one before it unknown](given-up-follower-fails-put.md) | CI |
| fixed | [A Go client with a watch and short deadlines never left a frozen server](go-stays-on-frozen-server.md) | a tester of the clients |
| fixed | [An heir that crashed just after `recover` set its disk aside](heir-crash-sets-disk-aside.md) | the simulator's [seeds with disasters](../disasters.md) |
| fixed | [After a fast clock had raised one member's horizon, updates of expiring objects were refused](horizon-ahead-refuses-updates.md) | a soak of the simulator |
| fixed | [A server whose disk hangs counts as a vote](hung-disk-counts-as-vote.md) | an outside tester |
| fixed | [After a repeated proposal, an idle object's ballot was never closed](idle-ballot-never-closed.md) | a tester of the fixes |
| fixed | [An idle server kept the state of a merge that had ended](idle-server-keeps-merge.md) | the simulator |
| fixed | [An interrupted `theseus drain` exited 1, though the server drained](interrupted-drain-exits-1.md) | an outside tester |
| fixed | [Jitter between regions slowed a dead server's repair to 1 MB/s](jitter-makes-repair-crawl.md) | an outside tester |
| fixed | [The dashboard's Restart button went seconds after Kill](killed-server-loses-restart-button.md) | an outside tester |
| fixed | [Cancelling one merged write left the others unknown](known-cancel-merged-write.md) | the outside review |
| fixed | [With an ordinary token, a large place had no snapshot and no backup](large-snapshot-outruns-token.md) | a developer |
| fixed | [A late `init` made founders lose their seats](late-init-moves-shards.md) | CI |
| fixed | [In a space with transactions, a put of the largest value was refused as too large](late-large-put-refused.md) | a tester |
| fixed | [With a lead, a cold start dropped the time that a home used alone](lead-resumes-before-homes-time.md) | an outside tester |
| fixed | [A client that only listed never left a cut-off server](lister-stays-at-cut-off-server.md) | a tester of the clients |
| fixed | [A listing held its own client's writes and events for seconds](listing-holds-writes.md) | a tester of the fixes |
| fixed | [A listing outlasted its time limit while it waited for another call](listing-ignores-time-limit.md) | a tester of the clients |
| fixed | [A listing beside a member that was behind read every value that it lacked, all at once](listing-reads-all-values.md) | a tester of the fixes |
| fixed | [A listing at a full member that was behind took seconds](listing-stalls-at-full-member.md) | a tester of the fixes |
| fixed | [Every listing failed while its client read and added to new counters](listing-too-busy.md) | a tester of the fixes |
| fixed | [After a cut of 15 minutes, far copies are made again at home](long-cut-brings-far-copy-home.md) | an outside tester |
| fixed | [In a space with a long name, a replay overflowed its frame](long-space-name-overflows-replay.md) | an outside tester |
| fixed | [A server that watched 50,000 objects refused other calls](loop-watch-calls.md) | the outside review |
| fixed | [A lost record of an update whose ballot was never closed stopped its shard's listings](lost-open-record-stops-listings.md) | the outside review |
| fixed | [A lost proposal could not be written off beside a member that was behind](lost-proposal-beside-member-behind.md) | soaks of the simulator |
| fixed | [A lost proposal delays a new space until every member is up](lost-proposal-delays-new-space.md) | soaks of the simulator |
| fixed | [A lost proposal was slow to be written off beside members that missed it](lost-proposal-slow-to-write-off.md) | the simulator |
| fixed | [A lost proposal that was dated ahead could not be written off](lost-record-dated-ahead.md) | a tester of the core |
| fixed | [A lost record of a finished update stopped its shard's listings for good](lost-record-stops-listings.md) | the outside review |
| fixed | [Just after a mass expiry in a place, its snapshot or listing takes seconds](mass-expiry-stalls-snapshots.md) | a developer's probe |
| fixed | [A mass expiry in a space with transactions failed other spaces' calls](mass-expiry-with-transactions-fails-other-spaces.md) | an outside tester |
| fixed | [A mistyped region was silently a new one](mistyped-region.md) | the outside review |
| fixed | [During a move, a far copy in a dark region gets no stand-in](move-gets-no-far-stand-in.md) | an outside tester |
| fixed | [`backup` failed on a cluster of a release before spaces](new-backup-refuses-old-cluster.md) | an outside tester |
| fixed | [Making a space stopped the backups of all the data](new-space-fails-backups.md) | an outside tester |
| fixed | [A server that joins during a cut brings the far copies home](newcomer-brings-far-copy-home.md) | an outside tester |
| fixed | [After one freeze, first writes on new connections were sometimes refused](old-freeze-refuses-new-connections.md) | a developer |
| fixed | [Before Linux 4.19, a connection refuses every write after a freeze](old-kernel-refuses-writes-after-freeze.md) | an outside reader |
| fixed | [One server with a very slow disk failed calls](one-slow-disk-fails-calls.md) | a tester of the core |
| fixed | [An orderly restart threw away the answers to Redis commands that it had applied](ops-redis-owed-answers.md) | the outside review |
| fixed | [A tombstone GC that was outbid kept the next from beginning](outbid-gc-blocks-the-next.md) | the simulator |
| fixed | [A client stranded its calls at a cut-off server that it had just left](outside-routing-into-cut-off-server.md) | the outside review |
| fixed | [Overdue objects kept their room on a full server for ten seconds](overdue-objects-keep-room.md) | the outside review |
| fixed | [One client's reads of overlapping prefixes starved each other](overlapping-places-starve.md) | a review of the journal |
| fixed | [An overloaded server dropped offers in silence, and their writes ended as unknown](overload-leaves-unknown.md) | CI |
| fixed | [A client's own gets keep restarting its watch of a place](own-gets-restart-place-watch.md) | the tester of clients |
| fixed | [Servers that no peer could dial were given seats](own-name-advertised-as-loopback.md) | an outside tester |
| fixed | [After an older listing had ended, a page was read name by name, and never came](page-never-comes-after-older-listing.md) | a tester of the clients |
| fixed | [A server that a test had paused could still vote](paused-server-still-votes.md) | a developer |
| fixed | [A place's watch ignored its rate for an object that came and went](place-rate-ignored-for-deletes.md) | an outside tester |
| fixed | [A client's reads of places ended its watches for good](place-reads-end-watches.md) | the tester of clients |
| fixed | [A place within the limits was refused as too large](place-within-limit-refused-as-too-large.md) | an outside tester |
| fixed | [A leaver closes its ports before a load balancer can notice](ports-close-before-balancer-notices.md) | an outside tester |
| fixed | [A power cut made a tentative tag final](power-cut-makes-tentative-tag-final.md) | the simulator |
| fixed | [`put-back` didn't say why it had changed nothing](put-back-says-not-found.md) | a tester of rescue |
| fixed | [A Go put with no deadline could wait 20 s for a place](put-waits-for-place.md) | a tester |
| fixed | [A peer's log called a disk old that had only rebooted](rebooted-disk-called-old.md) | a tester |
| fixed | [Records of updates were never retired while background sweeps stayed behind](records-starve-behind-sweeps.md) | a tester of the core |
| fixed | [`recover` doesn't name the objects that it leaves in doubt in a named space](recover-hides-doubts-in-spaces.md) | an outside tester |
| fixed | [After a recovery, an object with a damaged value could not be overwritten for 20 s](recovered-damage-refuses-puts.md) | a tester of the fixes |
| fixed | [No proposal retired while a recovery's time was ahead](recovery-ahead-keeps-proposals.md) | the simulator's [seeds with disasters](../disasters.md) |
| fixed | [Redis callers stay at a server that is cut off](redis-callers-stay-at-cut-off-server.md) | an outside tester |
| fixed | [`SET IFEQ` with two values of 1 MiB ended its connection](redis-ifeq-of-large-values.md) | a tester |
| fixed | [In a space, a Redis pattern that the token could use was denied](redis-pattern-denied-in-space.md) | an outside tester |
| fixed | [An update that every member had turned away could end as unknown](refused-update-ends-unknown.md) | a tester of the core |
| fixed | [A region that became slow in a cluster's first two seconds was taken for a distant one](region-slow-before-first-probe.md) | a developer |
| fixed | [A busy region that turned slow failed calls until its clients had left](slow-region-onset-fails-calls.md) | a benchmark |
| fixed | [A newcomer on a thin link was excused as copying, and failed calls](thin-link-fails-calls.md) | the tester of clients |
| fixed | [A newcomer that is short of CPU lets a drain miss its notice](starved-newcomer-misses-notice.md) | a benchmark |
| fixed | [Under load, repair after two deaths took several times as long as at `c008a149`](repair-slower-than-last-release.md) | an outside tester |
| fixed | [Once a region has been retired, a dead server's replacement stays empty for a minute](replacement-waits-for-retired-region.md) | an outside tester |
| fixed | [After some 250 failed conditions, a disk in its reserve stopped taking many conditional deletes](reserve-allowance-stops-conditions.md) | a tester of the core |
| fixed | [Disks in their reserve took no conditional deletes](reserve-stops-conditional-deletes.md) | a tester of the core |
| fixed | [A restart during a doubt turned the clock back, and blocked the objects that were updated in it](restart-in-doubt-blocks-updates.md) | a tester of the fixes |
| fixed | [SIGTERM during a restart was swallowed](restart-swallows-sigterm.md) | the outside review |
| fixed | [Servers that restart in turn without their votes push each other's time bounds ahead](restarts-in-turn-raise-bounds.md) | a tester of the fixes |
| fixed | [Calls that only asked for a deleted name kept a restore from finishing](restore-blocked-by-failing-conditions.md) | a tester of the fixes |
| fixed | [A restore with writes of unknown outcome exited 1](restore-exits-1-with-unknown-writes.md) | an outside tester |
| fixed | [A restore failed as "full" in a cluster with twice the room that it needed](restore-fills-names.md) | a tester of the operator's tools |
| fixed | [A restore over a slow uplink left its writes unknown](restore-floods-thin-uplink.md) | a developer |
| fixed | [A refused restore left some spaces made](restore-half-creates-spaces.md) | an outside tester |
| fixed | [`restore --existing keep` failed over a slow link, if the cluster had large values](restore-keep-fails-on-thin-link.md) | a tester of the operator's tools |
| fixed | [A restore into an empty cluster waited longer than it had to](restore-slow-to-raise-empty-shards.md) | CI |
| fixed | [A restore took a place whose objects were expiring for one that had changed](restore-takes-expiry-for-change.md) | the tester of the operator's tools |
| fixed | [A write that began while two copies caught up stayed unknown](write-beside-catch-up-stays-unknown.md) | CI |
| fixed | [A retried put stayed unknown once a collection had overtaken its tag](retry-stuck-under-floor.md) | CI |
| fixed | [With a lead, two members with rival times stay in doubt beside a server that has no seat](rivals-beside-spare-stay-in-doubt.md) | a random test of recoveries in the simulation of the clocks |
| fixed | [A second SIGTERM aborted a drain](second-sigterm-aborts-drain.md) | the outside review |
| fixed | [A call failed when its token lapsed between the server's two checks](security-lapse-fails-a-get.md) | CI |
| fixed | [The simulator asked a server that had not yet joined for a shard's view](seed-asks-joining-server.md) | a soak of the simulator |
| fixed | [The simulator required a call to succeed at a server that was about to be refused](seed-calls-a-doomed-server.md) | a soak of the simulator |
| fixed | [The simulator never scrubbed damage that came back with an old disk](seed-never-scrubs-old-disk.md) | a soak of the simulator |
| fixed | [In a space with transactions, watchers of a place heard of an expiry behind all the others](sequenced-expiry-late-for-watchers.md) | a tester |
| fixed | [With transactions, a place's watch sent a third more than its rate](sequenced-watch-exceeds-its-rate.md) | an outside tester |
| fixed | [A client with short deadlines stays in a cut-off region](short-deadlines-stay-in-cut-off-region.md) | a tester of fixes |
| fixed | [SIGTERM after `theseus drain` didn't hurry the drain](sigterm-after-drain.md) | a tester of the operator's tools |
| fixed | [A server that woke could try a retired one three times](sleeper-dials-from-old-list.md) | CI |
| fixed | [A member that falls asleep during a handover, and misses the next, can't vouch for its votes](sleeper-in-joint-view-forgets-votes.md) | a tester of the core |
| fixed | [A member that misses two handovers, and keeps its seat, can't vouch for its votes](sleeper-with-seat-forgets-votes.md) | a tester of the core |
| fixed | [A sick far copy that is alone in its region is never replaced](slow-far-copy-never-replaced.md) | an outside tester |
| fixed | [A slow sync could cost a retried put its version](slow-sync-costs-put-its-version.md) | CI |
| fixed | [A server with too small a disk took shards and gave them back, again and again](small-disk-rebalances-for-ever.md) | an outside tester |
| fixed | [A small server took a group of shards and shed it, again and again](small-server-sheds-in-circles.md) | a developer |
| fixed | [A transaction on an object and its lock deadlocked the owner's put](snapshot-deadlocks-owner.md) | an outside tester |
| fixed | [A snapshot whose values fit the limit is refused](snapshot-within-limit-refused.md) | an outside tester |
| fixed | [On c008a149 servers, a space that doesn't exist lists as empty](space-of-old-cluster-lists-as-empty.md) | an outside tester |
| fixed | [A client with no server didn't try one that it had lately lost](stable-name-skips-server.md) | a tester |
| fixed | [A server that starts before its name has moved advertises the old address for good](stale-name-advertised-for-good.md) | an outside tester |
| fixed | [After `SELECT`, a confirmed `*` subscription still followed the earlier space](star-subscription-stays-in-old-space.md) | an outside tester |
| fixed | [A Go client that was short of CPU left healthy servers](starved-client-blames-server.md) | a benchmark of the unreleased work |
| fixed | [A starved server left writes unknown, beside a healthy majority](starved-server-leaves-writes-unknown.md) | a benchmark |
| fixed | [With 65,536 shards, a status could be too large to send](status-outgrows-frame.md) | a tester of the operator's tools |
| fixed | [A full server that was behind refused deletes of objects that exist](store-full-refuses-deletes.md) | the outside review |
| fixed | [A full server got no room back from a segment that was too large to move](store-large-segment-stays-full.md) | a tester of the fixes |
| fixed | [In a storm of connections, a slow caller has one second to show its token](storm-cuts-slow-handshakes.md) | an outside tester |
| fixed | [A starved server's clients left writes unknown](tag-range-outlasts-call.md) | a developer |
| fixed | [The simulator took an overwritten delete for one that was not applied](three-seeds-fail.md) | a soak of the simulator |
| fixed | [Over TLS, an idle caller that closed its side as it sent was refused](tls-half-close-refused.md) | a review of the documented limits |
| fixed | [An idle cluster refused a fifth of a token's 200 conditional puts](token-share-refuses-plain-updates.md) | a tester of the fixes |
| fixed | [A TypeScript client that kept reading places never left a frozen server](ts-stays-on-frozen-server.md) | a tester of the clients |
| fixed | [A disk that went back to before its backfill still called itself a stand-in after it had caught up](two-seeds-fail.md) | a soak of the simulator |
| fixed | [Beside a dead server, old unknown puts stop a client's writes](unknown-puts-stop-all-writes.md) | a tester of fixes |
| fixed | [Behind a chunk that took long to pay for, every fetch was dropped and paid for again](unpaid-chunk-outlasts-pullers.md) | the simulator |
| fixed | [With transactions, an unreadable object never expired, and stopped its space's listings](unreadable-object-never-expires.md) | the tester of the core |
| fixed | [After an outage, a steady stream of updates failed for good](updates-never-recover-from-outage.md) | an outside tester |
| fixed | [A home that was lost just after the upgrade had all its places held back](upgrade-holds-back-places.md) | a tester |
| fixed | [`upgrade.sh` restarted pods while shards were short of a copy](upgrade-script-ignores-missing-copies.md) | a tester of the operator's tools |
| fixed | [A long pause of a slow uplink threw a large put away](upload-restarts-after-pause.md) | a review of the journal |
| fixed | [Across one cut link, visitors could not write a place or read it whole](visitor-needs-direct-link-to-home.md) | an outside tester |
| fixed | [After a headset changed networks, some watches were silent for half a minute](watches-silent-after-roam.md) | a review of the journal |

## A fault of the test

| state | bug | found by |
| --- | --- | --- |
| fixed | [The oracle took a version for given up, though the heirs had its successor](oracle-gives-up-a-version-that-was-built-on.md) | the simulator |
| fixed | [A test needed a newcomer to win a race](ci-newcomer-outrun.md) | CI |
| fixed | [The race detector crashed in a test that runs in virtual time](ci-race-detector-crashes.md) | CI |
| fixed | [The test of a token's renewal failed when its client dialled twice](ci-renewal-takes-a-move-for-a-failure.md) | a tester of the fixes |
| fixed | [A test of split disks failed under the race detector](ci-split-test-under-race.md) | CI |
| fixed | [A test looked for the backfill of a server that had never stood in](ci-stand-in-never-stood-in.md) | CI |
| fixed | [A test kept renewing the object whose expiry it was waiting for](ci-watcher-renews-for-ever.md) | CI |
| fixed | [After a write-off, the simulator misses a delete whose tombstone was collected](oracle-forgets-collected-delete.md) | a developer |
| fixed | [`credentials check` passed while a server had the old keys](twin-hides-old-keys.md) | CI |
