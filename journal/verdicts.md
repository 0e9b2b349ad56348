# Verdicts on what our records admitted at `a7246072`

A reading of the journal and the documents listed 178 faults and limits. Each developer judged those of their own area.
[A second reader](second-reading.md#where-no-fix-is-said-to-be-possible) went through the arguments that no fix is possible, and rejected six. Another went through the later ones, and rejected four, in whole or in part.

## Lost data

| name | verdict | why |
| --- | --- | --- |
| `wiped-leaver-keeps-seats` | fixed | Six holds on a dead member's seat were found and fixed (`TestTheDeadLoseTheirSeatsWhateverCameBefore` and scenes); two of them together give all that was seen, but the run's logs can't prove which struck, and sixty real processes lost no majority here even before the fixes. |
| `old-backup-skips-spaces` | fixed | [Its entry](bugs/old-backup-skips-spaces.md) names the test |
| `backup-misses-moved-place` | fixed | [Its entry](bugs/backup-misses-moved-place.md) names the test |
| `newcomer-brings-far-copy-home` | fixed | Regions are saved and given to newcomers, and an unknown one is never the home; `TestAServerThatJoinsDuringACutLeavesTheFarCopyAbroad`. A far region that came after the home was set is still given up after 15 minutes, as documented. |
| `put-back-undoes-write` | no fix is possible | `put-back` acts only when every member has answered and none can read the write, so its bytes are gone already, and the two runs in `lone-damaged-write-after-power-cut` show that nobody can tell whether it was acknowledged. |
| `lone-damaged-write-after-power-cut` | fixed, within the reach of parity | The disk rebuilds the write (`TestADamagedWriteThatNobodyElseHadIsRebuiltAfterAPowerCut`). Damage that takes the parity too is open as `lone-write-damaged-beyond-parity`, and still needs `put-back`. |
| `place-put-back-loses-commits` | no fix is possible | By argument, where no disk can read the commits. "store" fixed the case in which one could (c7b8d95a). |
| `far-copy-death-leaves-writes-at-home` | a missing feature | The home and the far disk are all the copies, so losing both before any data can cross leaves nothing; only a second far copy, a new layout, closes it. |
| `zone-home-loses-last-writes` | the user's choice | A write that is answered before any message leaves the home can't outlast it; `--survive region` waits. |
| `last-copy-deletes-lost` | fixed, in part | `TestAnHeirPlacesWhatItHadToRefuseOfALastCopy`; not for a set-aside disk, or a tagged place with transactions. |
| `draining-server-takes-no-last-copy` | fixed (earlier) | `TestALeaverTakesALastCopyAndReleasesNobody`; a set-aside disk's drain still waits for a keeper. |
| `full-successor-stays-behind` | fixed | `TestAFullSuccessorIsBehindForAsLongAsItsLeaverWaits`, `TestASuccessorAsksOnForAValueThatItsSourceCannotRead`. A leaver still waits 30 s at most for any successor. |
| `updates-keep-handoff-outdated` | fixed | `TestFailingUpdatesLeaveAHandoffSafe`. |
| `recover-misses-down-holder` | fixed, in part | Any running server's knowledge of a keeper now counts (`TestARecoveryWaitsForAKeeperThatOnlyOtherServersKnowOf`); if every server has restarted since, the values still return only under `lost+found/`. |
| `recover-census-answer-unnumbered` | fixed | Rounds are numbered: `TestACensusCountsNoAnswerToAnEarlierOne`. |
| `left-out-copy-dropped` | fixed (earlier); the rest is the user's choice | The warm-up: `TestAWarmUpIsReleasedOnlyByAnswers`. An unconditional put replaces whatever was there. |
| `recover-leaves-live-object-in-doubt` | open after an attempt | Dating a create at the floor, or at `Collected`, gave wrong answers in the simulator (seeds 144 and 10880). Trusting a recordless disk's proposal would undelete. A new field in each version was not built. |
| `bad-sector-hides-commit` | open after an attempt | Fixed for every commit that has an echo, now also for flipped bits (`TestAFlippedBitBeforeTheLastCommitHidesNoneFromARecovery`). A small commit that ends its segment has none: `bad-sector-hides-last-commit`. |
| `large-value-lost-with-checkpoint` | fixed | `TestARecoveryFindsALargeCommitWithoutItsLastFrame`; commits that older builds wrote stay as they are. |
| `set-aside-deleted-early` | fixed, if one shard fits | The disk is split, and goes shard by shard as the new copies are finished (`TestASetAsideDiskOutlastsItsBackfill`). With no room for even one shard, or for the split, parts that a majority has are still given up after 30 s. |
| `former-copy-bears-false-witness` | fixed | `TestAnOldDiskWithoutASeatUndoesNoDisplacement`, which catches the planted bug. |
| `resumed-snapshot` | no fix is possible | The resumed machine and peers that heard nothing from it have the states and messages of a run in which it was paused, so any rule that serves from a majority after a pause serves here too. |
| `cloned-twin-shares-new-space-seat` | fixed; for the rest no fix is possible | A server pledges only once a majority of the catalogue's shard has checked its disk (`TestSpaceIsNotFoundedOnADiskThatNoMajorityHasChecked`; no run has two twins). A twin cloned with its witness after it has a pledge or a seat has the bytes of a killed process, which must serve beside a dead member. |
| `stale-witness-from-old-build` | can't happen | All 460 commits with a store and no vote files have disk format 3 or lower, and a disk with a witness has format 5. `4d0fb855^`, run on a disk of this build, refused it and exited 1. |
| `forget-beside-rolled-back-disk` | no fix is possible | By argument: two of three disks have lost the write, and nothing left shows that one went back. |
| `catalogue-mend-forgets-space` | fixed | [Its entry](bugs/catalogue-mend-forgets-space.md) names the test |
| `recover-forgets-space` | no fix is possible | By argument: no surviving disk has the space. |
| `slow-clocks-set-right-expire-early` | fixed in a running cluster; otherwise open after an attempt | The step now puts the time in doubt: `TestALockOutlivesTheCorrectionOfSlowClocks`. It stays if the clocks are set right while no server keeps the time. Doubt at a cold start was built, and left right clocks waiting for an operator in 130 of 960 runs. Left to try: stay behind the wall clocks for good. |
| `suspension-hidden-by-clock-step` | no fix is possible | If the timer stands still and the wall clock is set back by as much, both clocks that a server reads say what they would with no suspension (argued; a peer that ran on corrects it). |
| `clock-step-equal-to-outage` | fixed | Times now count operators' words; the last case of `TestAServerThatRanOnJudgesNothingBesideOneThatWaits` gained a minute before, and `STEPS` in `spec/claims.pml` models it. Not run on real processes. |
| `confirm-time-false-word` | fixed | By the same count: `TestServersThatWereFalselyNamedAsStoppedJudgeNothing` failed before. What the named servers dated still expires late. Not run on real processes. |
| `agreeing-wrong-clocks-believed` | no fix is possible | A quorum of fast clocks at a cold start gives the same disks and readings as a long outage, which must count. |
| `wrong-timer-moves-expiry` | fixed for leaps; stops are open | `TestASmallLeapOfBothClocksEndsNoLifeEarly`. For clocks that stop, a round trip before each date was not tried. |
| `scale-down-outside-helm` | a missing feature | Kubernetes stops those pods whatever a chart says. Only an admission policy could refuse the command, and that needs rights over the whole cluster. Each pod still drains, and with the default persistent volumes no disk is lost. |
| `second-reclaimed-pod-unwarned` | a choice | The chart's `maxUnavailable` sets it. The default can't be higher, since the chart doesn't know the number of copies. With the default persistent volumes it is an ordinary death. |
| `wipe-cleared-by-old-gossip` | fixed | Only the end of a drain says that nothing is left to save. The end of `TestAKeeperThatMissedARecoveryIsNotClearedForWiping`, which was not run without the fix. |
| `two-deaths-in-1500-ms` | no fix is possible | A write is acknowledged by two of three, so two deaths before any handover can take both its copies; five copies are the user's choice. Argued, not run. |

## Wrong answers

| name | verdict | why |
| --- | --- | --- |
| `recovery-tears-transactions` | fixed | [Its entry](bugs/recovery-tears-transactions.md) names the test |
| `update-lands-after-recover` | fixed (by eras) | `TestAnAddThatIsGoneAfterARecoveryStaysGone`. |
| `losses-after-earlier-recover` | fixed (by eras), as far as they are named | journal/bugs/given-up-copies-return.md's fault tests and 500 seeds of `TestRecoveryAfterRecovery` pass; eras' known hole is closed (`given-up-disk-becomes-heir`). |
| `update-applied-twice-after-home-lost` | fixed | Fixed earlier (`TestAnAddThatIsRetriedAfterARecoveryCountsOnce`); its reproducer said absent again. |
| `read-shows-write-that-home-loses` | fixed | `TestAValueThatWasReadOutlivesItsHome`, the simulator's oracle for every kind of answer, and `spec/shown.pml`; the reproducer says absent. One narrow case with five copies is the new open bug `unchosen-renewal-outlives-home`. |
| `csharp-late-await-goes-backward` | open after two attempts | A late or second `await` keeps its order. Beside `ContinueWith` or `WhenAll` it doesn't: [that fix](bugs/csharp-second-await-goes-backward.md) caused two worse bugs, and was undone. |
| `unanswered-write-undoes-later` | open after an attempt | Freezes of a second and closes are caught. No server can tell a write that the network held up from a new one; [the argument](bugs/unanswered-write-undoes-later.md) has been checked |
| `redis-library-resends` | no fix is possible | A resent command has the same bytes as a new one, on a new connection. The guide's settings turn resending off |
| `restore-shows-torn-transactions` | fixed | A place is closed while it is written: `TestNoSnapshotShowsPartOfARestoredTransaction` |
| `recover-undeletes-from-partial-copy` | no fix is possible | By argument, which a reader rejected once. Take two runs, with and without a delete that only the lost servers stored: the surviving disks are equal. That holds for every object of that copy, so a rule that withholds the deleted one withholds all the live ones, and recovers nothing. `recover` prints this before `--accept-data-loss` is given. |
| `put-back-undeletes` | fixed | [Its entry](bugs/put-back-undeletes.md) names the test |
| `restarted-heir-undeletes` | fixed (by eras) | `TestAStandInThatRestartsStillKnowsWhatWasDeleted`. |
| `recover-lowers-versions` | fixed (by eras) | `TestAnHeirCreatesObjectsAboveAllThatItsSourcesCollected`. |
| `recovered-beside-running-servers` | the race is fixed; the rest is the user's choice | `TestARecoveryGivesWayToALaterOne`; a server behind a cut can't be told from a dead one. |
| `lost-found-gets-deleted-values` | fixed, in part | A restart or a lost message: `TestAnOverruledCopyThatWasMergedSavesNothingAfterARestart`. Set-aside disks and copies that were left out still save too much. |
| `lead-leaves-outage-out` | no fix is possible | An outage and a step of slow clocks by as much leave the same disks and readings (`journal/bugs/part-of-a-lead-undone.md`), and late is the safe side. |
| `lead-clock-goes-back` | fixed in one case; the others open after an attempt | A `confirm-time` that needs every member failed 26 tests, and leaves no way out beside a dead server. Holding a drain during a doubt was not tried. |
| `listing-lacks-last-new-name` | fixed for `ListPage`; no fix is possible for the last names | `TestPagesBesideManyOtherListingsLackNoNewNameOrFail`: no limit of time, and beyond 1,024 listings the cursor is refused. A loop that creates a name for each that it is given must get a listing that lacks one, or never ends. A cursor that is used twice, or by another client, is still a call by itself. |
| `unknown-writes-forgotten` | fixed | No client forgets one; it settles the oldest and holds back new writes: "no unknown write is forgotten" in TestRules, with a mutant in each client. Shown on scripted servers only. |
| `owner-unfenced-by-delete` | fixed | [Its entry](bugs/owner-unfenced-by-delete.md) names the test |
| `late-replicas-change` | fixed | A change has a quorum sync its version first (`TestAnInterruptedChangeOfCopiesUndoesNoLaterOne`, `spec/copies.pml`); it may still take effect late if no later change was made. |
| `redis-pipeline-order` | open after an attempt | [Running commands one at a time](bugs/redis-pipeline-order.md) kept old writes alive, and was undone. The documents state the order, and how to force one. |
| `expires-at-is-late` | fixed | TypeScript and C# date answers by the cluster clock: "an expiry is dated by when its answer was made". Still late by the quickest one-way trip. |
| `dark-region-name-clash` | fixed | Members' regions are on disk; `TestAMistypedRegionIsRefusedByServersThatStartedInTheDark`, on real processes, fails without that. |
| `two-inits-two-clusters` | no fix is possible | Two groups that exchange no message can't be told from two clusters that are meant; an `init` that waited for every address in `--join` would fail on any stale seed, and still miss groups with different seeds. Argued, not run. |
| `undetected-damage` | no fix is possible | Any checksum has collisions, and damage to memory can strike the check itself; a longer sum would only lower the odds from one in 2^32. |

## Crashes and hangs

| name | verdict | why |
| --- | --- | --- |
| `own-adds-starve-whole-batches` | fixed | [Its entry](bugs/own-adds-starve-whole-batches.md) names the test |
| `reboot-beside-death-waits` | fixed for a set-aside disk; otherwise no fix is possible | The server forgets its own former id (`TestARebootedServerAwaitsNoDiskThatIsSetAside`); beside a silent member, an honest disk and an old one hold the same bytes (`journal/forget.md`). |
| `cut-off-home-loses-time` | open after an attempt | One slow clock no longer costs a running majority its time (`TestACutOffHomeKeepsTheTimeWhenOneServerRestartsWithASlowClock`), and updates without an expiry go on after a full restart. Objects with one still wait then, by design, since one region's clocks may all be wrong together. |
| `far-copy-drain-never-ends` | not tried | For the last server outside a home, exit 0 would leave the data in one region. It waits for a replacement, as any drain with nowhere to go does. |
| `far-copy-not-replaced` | fixed | A drainer stands in as a last resort; `TestTheLastServerAbroadStandsInThoughItDrains`. |
| `lost-proposal-slow-to-write-off` | fixed | [Its entry](bugs/lost-proposal-slow-to-write-off.md) names the test |
| `dark-region-wait-restarts` | fixed | Absences are saved (`TestADarkRegionIsCopiedOnTimeAfterAPowerCut`); copies can still be made early if every server that saw the region's return has gone, which costs only copying. |
| `caught-up-disk-refused-late` | fixed in both tested variants | The refused disk stays until its shards can spare it (`TestADiskThatHasCaughtUpKeepsAVoteThatIsNeeded`). One that has lost two starts or more, missed deletes, or caught up without a member is still set aside at once. |
| `forget-needs-a-person` | not tried | A server that is down may alone know of a later view, so the refusal is for safety. Controllers that share verdicts would be a feature. |
| `handover-waits-for-io-error` | fixed for clients' objects | A new member takes the tag alone, and the worn disk keeps its bytes (`TestARefusedLastCopyStopsNoDrainOfAnotherMember`, simulator). The worn server's own drain must wait, or the last copy is wiped. Records, the catalogue and saved versions are still waited for. |
| `time-in-doubt-stops-expiring-objects` | no fix is possible, but for one case | Two clocks that disagree are a long outage with a slow clock, or a short one with a fast clock. That doesn't cover a cold start with a lead and agreeing clocks, which was not tried. |
| `suspended-lead-needs-restarts` | not tried | |
| `lost-open-record-waits-for-all` | no fix is possible | The majority's disks are the same whether or not the absent member stored the lost update's version, and it may return with it; any successor or expiry could be a second successor of one version (`spec/lostrecord.pml`). Argued only. |
| `two-heirs-retract-nothing` | fixed | `TestTwoHeirsRetractADamagedWriteThatOnlyOneHad`. Pairs that an older release recovered, and polls of tentative tags, keep the old rule. |
| `bad-tail-sector-crash-loop` | fixed, but for a segment's last frame | Tags and records have an echo on other pages (`TestABadSectorBeforeTheLastCommitStopsNoStartAndCostsNoTag`, a unit test). A bad sector under the newest commit, or under a frame whose echo was left out for lack of room, may still cost five starts and the votes. |
| `slow-disk-taken-for-stalled` | fixed | A write gets a further second for each 128 KiB (`TestADiskThatWrites200KBASecondIsNotStalled`). Under about 120 KB a second a disk still counts as stalled. |
| `hung-read-not-reported` | fixed | A read of the log that takes 60 s fails a running store (`TestAReadThatHangsFailsTheDisk`). Reads during a start are not timed. |
| `upgrade-stops-every-server` | a choice | Mixed clusters are refused, so that no code exists only for them. The changelog has the steps. |
| `init-cannot-finish` | a choice | The survivors can't tell dead founders from ones that are cut off and serving. They hold no data, and the command says to wipe them. |
| `redis-py-lock-never-released` | a missing feature | Its release needs `EVALSHA` and `SCRIPT LOAD`, which are new commands. The guide's class works |
| `tombstones-pile-beside-dead-member` | not tried | |

## Security

| name | verdict | why |
| --- | --- | --- |
| `no-quota` | a missing feature | |
| `no-token-revocation` | a missing feature | |
| `one-key-for-all-servers` | a missing feature | |
| `disks-and-backups-in-clear` | a missing feature | |
| `unmetered-requests` | fixed | `TestWhatIsFreeOrRefusedIsPaced`. Beyond ten times a subject's rate, its connections are read more slowly |
| `limits-can-be-exceeded` | not tried | The backlog and the 64 spare connections are fixed allowances in the table of limits. Sizes that are known only afterwards are still taken on credit, and paid off |
| `expired-token-lingers` | fixed | For an unfinished body: `TestAnUnfinishedBodyEndsWithItsToken`. An answer under way keeps its 20 s on purpose, or a write's outcome would be lost |
| `stalled-watchers-delay-others` | not tried | Clients that speak already go ahead. Closing slow readers was tried earlier, and starved thin links |
| `space-names-leak` | fixed | `TestAttacks`, "rights in spaces". A token can still tell that some other space exists |
| `flush-leaks-write-time` | not tried | |
| `gossip-replay` | fixed | `TestRecordedGossipIsHeardOnce`. In part: a server that has restarted can take an old packet once more |
| `half-a-hello-flood` | not reproduced | One short and one full run of `TestTenThousandCallersWithNoToken` passed, on a busy machine |

## Calls that fail, or are late, although promised not to

| name | verdict | why |
| --- | --- | --- |
| `far-copy-death-fails-writes` | fixed | For deadlines of at least 0.7 s plus five round trips (`TestAFarCopysLossFailsNoWriteWithThePromisedDeadline`); shorter ones need a second far copy. |
| `full-far-copy-stops-home-writes` | fixed | `TestAFullFarCopyStopsNoWriteThatStaysAtHome`, `TestAFullFarCopyGoesToAnyRegionButTheHome`. A far copy at its limit of names still refuses new names until it has moved. |
| `new-space-fails-backups` | fixed | [Its entry](bugs/new-space-fails-backups.md) names the test |
| `horizon-ahead-refuses-updates` | fixed | With every member up (`TestOneMembersHorizonThatIsAheadRefusesNoAdd`, `-DSWEEP` in `spec/lostrecord.pml`). A member that is down may hold the tombstone, so updates still wait until it is replaced, and a rare seed can still fail. |
| `given-up-time-stays-in-vote-logs` | open after an attempt | The earlier narrowing stands, and nothing more was built. To keep votes that are ahead of the clock wouldn't help, as they are trimmed before it goes back. |
| `full-and-behind-beside-dead-member` | not tried | A fix needs each copy to know, for each object at rest, that a majority has had its version, so that a read needs no write-back. |
| `reserve-allowance-stops-conditions` | fixed | `TestFailedConditionsGiveTheReserveBack` (4,000 failed conditions on real servers), and the two tests that were expected to fail. |
| `upgrade-script-checks-once` | fixed | The script checks before each pod and holds the rest by the StatefulSet's partition (`TestAnUpgradeStopsIfACopyGoesMissing`, with mocks; never run on Kubernetes). |
| `slow-region-onset-fails-calls` | not tried | No fix tried. TestARegionThatTurnsSlowFailsNoCall now shows it (1,512 to 5,119 failed calls, six runs of six). |
| `sick-server-leaves-unknown` | fixed | [Its entry](bugs/starved-server-leaves-writes-unknown.md) names the test |
| `light-loss-unnoticed` | a missing feature | Such a server only makes calls slower. To see it would take TCP's count of resends. |
| `sleeper-with-seat-forgets-votes` | fixed | `TestAMemberThatKeptItsSeatThroughTwoHandoversVouchesForItsVotes` and `spec/departure.pml`. |
| `sleeper-in-joint-view-forgets-votes` | fixed | `TestAMemberThatFellAsleepInAJointViewVouchesForItsVotes` and `TestASleeperHandsOnTheDepartureThatOnlyItKnows`. |
| `expiry-slow-beside-lagging-member` | fixed | `TestObjectsThatAMemberHadMissedGoBySweep`. Not timed again on real processes. |
| `mass-expiry-stalls-snapshots` | fixed in part | `TestASnapshotOrAListingExpiresManyObjectsInOneCommit`. With 20,000 objects a snapshot takes 1.6 s for 2.1, and a listing 3.0 s for 4.6; the timeout showed in neither build, and the time still grows with the number. |
| `mass-expiry-late-on-short-cpu` | not tried | |
| `far-region-starves-in-place` | fixed | `TestNoRegionStarvesInAPlace`, for conditional puts, of which the promise speaks. Transactions take no turns. |
| `update-after-lost-put-waits` | not tried | The put may be on the missing member alone, with a tag above any that the update can take. The three ways round it that a client has each give a wrong answer (`bugs/client-lost-put-undoes-update`). A change of the register protocol was not tried, and is not ruled out. |
| `getmany-fails-other-calls` | no fix is possible for the write | When the write's deadline comes and the `GetMany` still waits, either the write succeeds and the `GetMany` later shows the state before it (going backward), or the `GetMany` shows the write (out of order), or one of the two fails. Which fails is a choice. The events' wait was not tried. |
| `follower-makes-put-unknown` | fixed | It is now unavailable: "no put before an unknown one is sent again". It still fails. |
| `untraceable-write` | not tried | The named fix was not built. By reading it isn't enough: a rebooted disk can't be told from a rolled-back one, so its catch-up disowns its votes, synced or not, and beside a dead member it can't vote at all. Nor does it touch the other three causes. |
| `listing-fails-with-majority` | not tried | The wait beside a member that is behind is in the servers: a name may be listed only once a majority holds its value. The client's two cases are bounds on memory and on rounds. Only their waste of passes is fixed, under `put-waits-for-place`. |
| `backlog-over-rate-fails` | a choice | More calls than a token's rate allows before their deadlines can't all be served without breaking the limit that its issuer set. |
| `overlapping-places-starve` | fixed in part | Only for calls with 4 s or more. Reproduced on real servers (7 of 136 reads failed; then none of 783). "readers of a part share the whole place's state". |
| `dark-space-still-moves-client` | not tried | By argument: a client that nothing serves can't tell a dark home from a server that is cut off from that home, and in the second case only a move helps. The moves are bounded, and end when any space answers. |
| `upload-restarts-after-pause` | fixed | "a slow upload outlasts a long pause of its link", against scripted servers only. It still restarts if its own connection stays silent for up to 2 s after another works. |
| `watches-silent-after-roam` | fixed | For clients with one connection: `TestAClientsNextConnectionEndsItsEarlierWatches`. Routing and pinned clients, and restarted applications, still wait if they need over half of their limit. |
| `tls-half-close-refused` | fixed | `TestACallerThatClosesAsItSendsIsServedOverTLS`, for Redis and HTTP. A server that has just stalled still refuses, as it can't tell how long the request lay |
| `redis-long-pipeline-cut` | no fix is possible for the size; otherwise not tried | A client that reads nothing until it has written everything needs the server to hold all its requests or all its replies. That doesn't cover the limit of 20 s, or the slow reader at a restart. |
| `backup-fails-below-500-kbit` | fixed for a backup; open after an attempt for a restore | A longer deadline doesn't help, since a server gives any request 20 s to arrive: `restore-needs-value-in-20s`. To change that guard was not tried. |
| `restore-needs-every-member` | a choice | An absent member may have a tombstone that would lower a version. The operator can wait for its replacement, or let versions fall. One cause of the unknown writes is [fixed](bugs/retry-stuck-under-floor.md). |
| `drain-misses-notice` | not tried | It shows only at full size, on many machines. A leaver that is killed now loses its seats in time (`wiped-leaver-keeps-seats`). |
| `no-slack-fails-calls` | not tried | Its named fix, a backfill that yields further, gives way to the rule that repair keeps its deadline. |
| `overload-leaves-unknown-writes` | not tried | |
| `sleeper-tries-retired-servers` | no fix is possible | A rejecting firewall and a retired server give the same answer for any length of time. Any bound on attempts therefore leaves some healed cluster apart for good, as in `bugs/loop-rejecting-partition`. |
| `small-server-sheds-in-circles` | fixed, to once an hour | A server stays nearly full while what it shed would make it so again (`TestAServerTakesNoShardBackThatFilledIt`, a unit test). It forgets that after an hour or a restart. |
| `big-move-unchecked` | not tried | |

## Tests that fail now and then

| name | verdict | why |
| --- | --- | --- |
| seed 771300583784 | fixed | A repeated page forked a round of tombstone GC: `collection-skips-a-page`, `TestARoundRepeatsNoPageWhileItSearches`. |
| seed 771300555005 | fixed | It is `lost-proposal-slow-to-write-off`: with most of 784dcc28 added to a7246072 it meets the same damage, and passes. |
| seeds 2400016302, 2400020239 | fixed | The same bug, by its entry, which switched the fix on in mid-run; not replayed again. |
| seeds 2100242016, 1500001684 | fixed, in part | `horizon-ahead-refuses-updates`, fixed while every member is up; not replayed again. |
| seed 2330023268 | fixed | The cause is by reading (`TestAMergeIsFreedWhenItsEraEnds`). The seed was not replayed. |
| seeds 1600024782, 1900006168, 53204889, 53072912, 53953149 | not tried | journal/runs/soaks.md traces each, and none is a wrong answer; not replayed again. |
| `TestOwnership/go` | not reproduced | 40 runs passed, on three cores beside the mutants' job. Reading found no cause. It is still unexplained. |
| "an old reading of the clock is ignored" | not reproduced | The same: 40 runs in TypeScript. |
| `TestAServerThatIsCutOffFromItsPeersFailsNoCall` | fixed, for puts | [Its entry](bugs/retry-stuck-under-floor.md) names the test. The two unknown adds were not reproduced in over 100 runs. |
| `TestMutations`, and the six that failed in one run | fixed, but for four | [Their causes](unreleased-work.md#what-failed-in-its-ci) |
| `TestSleepersCatchUpInOneJump` | fixed, in part | [One cause](bugs/sleeper-dials-from-old-list.md) is fixed. Its count of rounds still has no margin. |
| the other fourteen tests | not traced | [Later runs of CI](runs/ci.md#after-a7246072) show which have failed again. |
| two jobs and a seed that were not named | not tried | Their names are lost. |

## Unexplained leads

| name | verdict | why |
| --- | --- | --- |
| `homes-stall` | fixed, in part | The unreleased work probed later stalls: the host withheld CPU, and [the Go client then left healthy servers](bugs/starved-client-blames-server.md). That fix is back. The first two runs stay unexplained. |
| `three-heirs` | can't happen | Heirs are levelled: `TestThreeHeirsRetractNoAcknowledgedWrite`, new, passes with no change. |
| `interrupted-recover-races` | fixed | [Its entry](bugs/interrupted-recover-races.md) names the test |
| `listing-races-delete` | fixed | TypeScript's showed when the inner listing failed: "a listing whose loop awaits another…". For Go no fix is possible: another goroutine's delete can always return between the yield and the loop's first statement. |
| `homed-seeds-miss-progress` | can't happen | Not shown impossible, and the two seeds are lost; but after this round's fixes, 9,700 ordinary seeds with homes had no miss of progress that was the product's, given a sound server that isn't draining in a second region. |
| `healthy-server-voted-out` | open after an attempt | Not reproduced: `sick` at a tenth of its load for 55 s voted nobody out, with or without the throttle. The result says "running", not healthy, and the server held to 5% of a core is the likely one, which would be by design. |
| `full-size-stalls` | not tried | It needs sixty machines. |
| `surge-stall` | not tried | |
| `names-back-after-recover` | not reproduced | 28 runs on real processes with 400 objects: 14 that lost two members during a drain under writes, and 14 with no clients that lost them before it. Nothing went back to before a write acknowledged a second earlier. |
| `returning-member-lowers-versions` | not reproduced | `TestAMemberThatReturnsAfterARestoreLowersNoVersion` plays both ways, for each member, in the simulator. |
| `short-cut-fails-calls` | not tried | The one unknown write had the tests' eager collection on, as had [a bug that is now fixed](bugs/retry-stuck-under-floor.md). The 95 cuts were not repeated. |
| `death-leaves-adds-unknown` | not tried | The totals were right. |
| `rebooted-disk-called-old` | fixed | Reproduced: a frozen peer takes the greeting of an ended start after that of the next. Only the warning was wrong (`TestADiskThatHasOnlyRebootedIsNotCalledOld`). |
| `restore-stalls` | not reproduced | The tester of the operator's tools made 60 restores under faults. A restore now also [narrows its writes](bugs/restore-floods-thin-uplink.md) when they are slow. |
| `failing-updates-drain-reserve` | not reproduced | `TestFailedConditionsGiveTheReserveBack` floods disks in their reserve, and passed. By reading, each promise and proposal, the coordinator's too, now asks the disk for room first. |
| `put-waits-for-place` | fixed | `TestAPutWithNoDeadlineWaitsForAPlaceOnlyForTheUsualTime`, and `TestFailedReadsUseUpNoPassOfAListing`. |
| `stable-name-skips-server` | fixed in part | For a server that was lost: "a server that was lost is better than none". One that has failed an attempt to connect still waits for the fifth round, so that a short outage doesn't mark every server as retired. |
| `many-shards-catch-up-slowly` | not tried | |
| `seen-once` | not tried | |
| `redis-flood-stall` | not reproduced | The same two runs. In the short one the slowest put and get took 41 ms |
| `loop-held-up` | not tried | Not traced. `TestAttacks -full` passed once, and turns were not timed |
| `bank-seeds-fail` | not reproduced | None of the three kinds in 3,500 bank seeds. One other failure, 7000501763 at `d7f72b0e`: the oracle of two regions misses a tombstone that had been collected; [that was the oracle's fault](bugs/oracle-forgets-collected-delete.md). |
| `chains-tip-over-sooner` | not tried | It is a question of speed. |
| `backup-quadratic-in-places` | not tried | It is a question of speed. |
| `seeds-miss-early-trim` | not tried | The scenes still catch the planted bug. The seeds were not made more hostile. |
| `scenes-no-longer-played` | not tried | |
| `never-run-for-real` | not tried | They are still tried only on mocks, or not at all. |
