# A verdict on each promise

**This table is of an earlier build.** Nine of the bugs that it calls open have since been closed, and [the known issues](../../docs/known-issues.md) list the other nine.
Its verdicts and totals have not been redone. Only [the outside check](storm-at-b5930c5f.md) was repeated.

| closed since | named in |
| --- | --- |
| `recovery-by-fast-clock-wins`, `suspended-cluster-dates-by-old-time` | P2, P16 |
| `lead-unsettled-line-turns-clock-back` | P15, P18, P19 |
| `rivals-beside-spare-stay-in-doubt` | P19, P34 |
| `getplace-calls-starve-each-other` | P23, P38 |
| `backlog-over-bytes-or-rate-refused` | P38 |
| `dark-region-wait-starts-again` | P45 |
| `former-member-refuses-last-copy`, `restarted-successor-stays-behind` | P62, P63 |

P52 doesn't hold for the upgrade to this release, which [stops every server](../../docs/operating.md#all-servers-together).

[The 89 promises](../../test/storm/PROMISES.md) at `dfe4f64f`: **51 held, 37 were broken, and 1 was not checked.**
Of the broken ones, 0 failed a check in this run, 17 more are broken by open bugs, 17 more by [recorded costs](testers.md#promises-that-are-weaker-than-they-were), and 3 only by exceptions that are recorded there as impossible to avoid.

- *storm* is [the outside check](../../test/storm/README.md): 16 fresh seeds, from 2589304 to 2589319, each server a process in a network namespace of its own, with 332 faults. One of its checks stands for several promises, so its counts repeat.
- Other names are this repository's tests on real processes, without `Test`, in `test/faults` unless the row names another folder. Some of the conformance tests run a real client against a scripted server. The probes and the review's reproducers are not in this repository.
  Of all those, 129 passed, 0 failed, and 0 gave no verdict or had no time. † failed once, and passed when run again with more cores.
- 18 of the 18 open bugs still showed in `./test.sh open`. A promise that one of them breaks is marked broken, even if its test is in the simulator. Costs were read from their table, and not shown again.
- It took 371 s on 30 cores, which were 66% busy; the host stole 22.0% of their time. Freezes of the machine, of over half a second: none.

| promise | verdict | evidence |
| --- | --- | --- |
| B1 | held | storm: 589,303 calls linearized; 596,472 calls on the hot object; ADamagedLastCommitIsNotTakenForTorn (-full); AnOldDiskCatchesUpBeforeAnyRead (-full); AnOldDiskOutwaitsAPausedPeer (-full); HandoversSurviveADeathAtEveryStep; outside PromisesHoldThroughFaults (-long); the review's reproducer of `known-old-disk-crash-loop` |
| B2 | held | storm: 589,303 calls linearized; 596,472 calls on the hot object; 787,154 versions ordered; 34,992 events; conformance ALateWriteUndoesNoLaterOne; conformance BusyPlace; conformance Pairs; outside PromisesHoldThroughFaults (-long) |
| B3 | **broken** | Open: `lone-damaged-write-after-power-cut`. Otherwise, storm: 589,303 calls linearized; AnOldDiskOutwaitsAPausedPeer (-full); TheWholeClusterLosesPower; the review's reproducer of `security-digest-cancels` |
| B4 | held | storm: 589,303 calls linearized; 546,910 values compared; AnOldDiskCatchesUpBeforeAnyRead (-full); AnOldDiskOutwaitsAPausedPeer (-full); WithoutAMajorityNothingIsAnswered; the review's reproducer of `loop-websocket-cut` |
| B5 | **broken** | Recorded cost: [a rebooted server, or a new pod, waits for every member](../old-disks.md#what-it-costs); [a handover waits without limit for a value that gives I/O errors, and up to 90 s, not 30, for a damaged one](../bugs/store-bad-sector-crash-loop.md). Otherwise, storm: 126 drains; 26 drains during a lasting cut; 32 waits to settle; ADeadStandInStopsNoFallToThreeCopies (-full); AHalfCutNewcomerStopsNoDrain (-full); AHandoverNeedsOnlyTwoMajorities; HandoversSurviveADeathAtEveryStep |
| B6 | held | storm: 589,303 calls linearized; EveryOriginalServerIsReplaced; HandoversSurviveADeathAtEveryStep; the review's reproducer of `security-digest-cancels` |
| B7 | held | storm: 126 drains; EveryOriginalServerIsReplaced |
| B8 | held | storm: 596,472 calls on the hot object; HandoversSurviveADeathAtEveryStep. Storm offers 2,000 writes a second in some seeds only, and does not check that the rate is reached |
| B9 | **broken** | Recorded as impossible to keep: a sleeper that takes over 10 s to find the cluster tries a retired server every 10 s, as it can't tell that from a firewall. Otherwise, storm: 87,695 calls after healing; SleepersCatchUpInOneJump. That test ran in its short form, with 5 reconfigurations and not 50 |
| B10 | not checked | No move of 100 GB was run |
| P1 | held | storm: 589,303 calls linearized; 596,472 calls on the hot object; outside PromisesHoldThroughFaults (-long) |
| P2 | **broken** | Open: `recovery-by-fast-clock-wins`; `suspended-cluster-dates-by-old-time`. Otherwise, storm: 589,303 calls linearized; AFastRegionBehindACutLeavesNothingBehind (-full); AFastRegionThatGainsSeatsMovesNoClock (-full); AnEarlierSavedTimeTurnsNoClockBack (-full); TwoClocksThatDisagreeAtAColdStartDateNothing (-full) |
| P3 | held | storm: 589,303 calls linearized; 546,910 values compared; conformance ALargePutGetsThroughASlowUplink; conformance Calls; EmptyValues; a probe (15 of 15 checks of HTTP and Redis edge cases) |
| P4 | held | storm: 787,154 versions ordered |
| P5 | held | storm: 787,154 versions ordered |
| P6 | **broken** | Recorded cost: [writes and events wait for a `GetMany`, and fail with it if another of its objects has no quorum](../bugs/client-getmany-behind-later-call.md). Otherwise, storm: 16,204 unawaited reads; conformance Order; conformance Rules; outside UnawaitedCallsKeepTheirOrder |
| P7 | held | conformance Order; conformance Rules; outside UnawaitedCallsKeepTheirOrder |
| P8 | held | storm: 2,670 owners' puts; conformance AnOwnerOutlastsTheLostAnswerToARenewal; conformance Ownership; outside UnawaitedCallsKeepTheirOrder |
| P9 | held | storm: 589,303 calls linearized; conformance Calls |
| P10 | **broken** | Recorded cost: [an update after its client's lost put may wait for every member](../bugs/client-lost-put-undoes-update.md). Otherwise, storm: 589,303 calls linearized; 131,556 calls on counters; OneOfFiftyRivalsWinsTheBall; UpdatesAreAtomicThroughHandoversAndDeaths |
| P11 | held | storm: 131,556 calls on counters; UpdatesAreAtomicThroughHandoversAndDeaths; outside BurstsOfAddsAreExact (-long) |
| P12 | held | storm: 589,303 calls linearized; 22,049 failed writes never seen; conformance Calls; conformance MergedAddsHideNoOverflow; a probe (15 of 15 checks of HTTP and Redis edge cases) |
| P13 | held | a probe (3 copies: 278 swaps of one object from every server, 96 wins, at most 3 by others after a loss; 5 copies: 461 swaps of one object from every server, 94 wins, at most 5 by others after a loss) |
| P14 | **broken** | Recorded cost: [while the time is in doubt, objects with a time to live are unavailable and none expires, even in a shard with its majority](../bugs/clock-doubt-stops-healthy-shards.md). Recorded as impossible to keep: [no rule can tell a majority of wrong clocks that agree, or a timer that is a few seconds off](../clocks.md#what-no-rule-can-do). Otherwise, storm: 17,419 reads of expiring values; ObjectsExpireOnTimeThroughFaults; outside NobodySeesAnObjectAfterItsTime; the review's reproducer of `outside-ttl-stretched` |
| P15 | **broken** | Open: `lead-unsettled-line-turns-clock-back`; `expiry-slow-beside-lagging-member`. Recorded cost: [while the time is in doubt, objects with a time to live are unavailable and none expires, even in a shard with its majority](../bugs/clock-doubt-stops-healthy-shards.md). Otherwise, AFastRegionBehindACutLeavesNothingBehind (-full); ObjectsExpireOnTimeThroughFaults; the review's reproducer of `outside-ttl-stretched` |
| P16 | **broken** | Open: `recovery-by-fast-clock-wins`; `suspended-cluster-dates-by-old-time`. Recorded as impossible to keep: [no rule can tell a majority of wrong clocks that agree, or a timer that is a few seconds off](../clocks.md#what-no-rule-can-do). Otherwise, storm: 589,303 calls linearized; ADeadServerAndItsSuccessorAreNoMajorityOfClocks (-full); AFastRegionBehindACutLeavesNothingBehind (-full); TwoClocksThatDisagreeAtAColdStartDateNothing (-full); TwoFastServersThatStartFirstSetNoClock (-full); ABackupKeepsExpiry; ObjectsExpireOnTimeThroughFaults |
| P17 | held | storm: 589,303 calls linearized; 25,609 changes of expiry |
| P18 | **broken** | Open: `lead-unsettled-line-turns-clock-back`; `horizon-ahead-refuses-updates`. Recorded cost: [while the time is in doubt, objects with a time to live are unavailable and none expires, even in a shard with its majority](../bugs/clock-doubt-stops-healthy-shards.md). Recorded as impossible to keep: [no rule can tell a majority of wrong clocks that agree, or a timer that is a few seconds off](../clocks.md#what-no-rule-can-do). Otherwise, storm: 87,695 calls after healing; AFastRegionBehindACutLeavesNothingBehind (-full); AnEarlierSavedTimeTurnsNoClockBack (-full) |
| P19 | **broken** | Open: `lead-unsettled-line-turns-clock-back`; `rivals-beside-spare-stay-in-doubt`. Recorded cost: [while the time is in doubt, objects with a time to live are unavailable and none expires, even in a shard with its majority](../bugs/clock-doubt-stops-healthy-shards.md). Otherwise, storm: 320 times to live after healing; outside ExpiryWorksAfterEveryClockWasWrong (-long) |
| P20 | held | storm: 589,303 calls linearized; 546,910 values compared; e2e WatchesThroughKillsAndReplacements |
| P21 | held | storm: 34,992 events; conformance Pairs; e2e WatchesThroughKillsAndReplacements |
| P22 | **broken** | Recorded cost: [writes and events wait for a `GetMany`, and fail with it if another of its objects has no quorum](../bugs/client-getmany-behind-later-call.md). Otherwise, storm: 34,992 events; conformance WatchesSurviveAChangeOfNetwork; e2e WatchesThroughKillsAndReplacements; WatchesGoOnBesideReads (-full) |
| P23 | **broken** | Open: `getplace-calls-starve-each-other`. Otherwise, storm: 589,303 calls linearized; APlaceIsWatchedThroughHandoversAndDeaths; the review's reproducer of `loop-place-too-large`; the review's reproducer of `security-place-sum-cancels` |
| P24 | held | storm: 34,992 events; conformance APlaceArrivesOverASlowDownlink; conformance BusyPlace; APlaceIsWatchedThroughHandoversAndDeaths |
| P25 | **broken** | Recorded cost: [a listing may fail if its client keeps showing new names, or with one member down and one behind or full](../bugs/client-long-listing-lacks-new-name.md). Otherwise, storm: 589,303 calls linearized; 2,917 listings; AListingOutlastsTombstones (-full) |
| P26 | held | storm: 589,303 calls linearized |
| P27 | held | storm: 589,303 calls linearized; 131,556 calls on counters; RedisCommandsAreAtomicThroughDeaths |
| P28 | **broken** | Recorded as impossible to keep: [a Redis pipeline of over 64 MiB that is written before it is read is cut off](../bugs/ops-redis-long-pipeline.md). Otherwise, storm: 16,204 unawaited reads; APipelineThatIsWrittenBeforeItIsReadEnds (-full); RedisCommandsAreAtomicThroughDeaths |
| P29 | held | ARedisSubscriberHearsOfWhatCameAndWent (-full); RedisCommandsAreAtomicThroughDeaths |
| P30 | held | storm: 589,303 calls linearized; a probe (15 of 15 checks of HTTP and Redis edge cases) |
| P31 | **broken** | Open: `lone-damaged-write-after-power-cut`. Otherwise, storm: 589,303 calls linearized; TheWholeClusterLosesPower. Storm's kills keep the page cache |
| P32 | **broken** | Recorded cost: [a rebooted server, or a new pod, waits for every member](../old-disks.md#what-it-costs). Otherwise, storm: 32 waits to settle; 87,695 calls after healing; 232 servers' logs without a panic; AWholeClusterReboots (-full); TheWholeClusterLosesPower |
| P33 | held | storm: 589,303 calls linearized; 546,910 values compared; 1,195,843 calls ended in time; WithoutAMajorityNothingIsAnswered |
| P34 | **broken** | Open: `rivals-beside-spare-stay-in-doubt`. Recorded cost: [a rebooted server, or a new pod, waits for every member](../old-disks.md#what-it-costs); [while the time is in doubt, objects with a time to live are unavailable and none expires, even in a shard with its majority](../bugs/clock-doubt-stops-healthy-shards.md). Otherwise, storm: 87,695 calls after healing; ASuccessorFindsSeveralSleepers (-full); ServersMeetAgainAfterAFirewallRejectedThem (-full); ServersWithHiccupsGiveUpDeadLinks (-full); WithoutAMajorityNothingIsAnswered |
| P35 | held | storm: 22,049 failed writes never seen; conformance Rules |
| P36 | held | storm: 589,303 calls linearized; 787,154 versions ordered; outside ReplayedAttemptsTakeEffectOnce |
| P37 | held | ValuesDamagedOnTheWayAreNeverStoredOrReturned; the review's reproducer of `loop-websocket-cut` |
| P38 | **broken** | Open: `sleeper-with-seat-forgets-votes`; `sleeper-in-joint-view-forgets-votes`; `given-up-time-stays-in-vote-logs`; `getplace-calls-starve-each-other`; `backlog-over-bytes-or-rate-refused`; `full-and-behind-beside-dead-member`. Recorded cost: [an update after its client's lost put may wait for every member](../bugs/client-lost-put-undoes-update.md); [writes and events wait for a `GetMany`, and fail with it if another of its objects has no quorum](../bugs/client-getmany-behind-later-call.md); [a listing may fail if its client keeps showing new names, or with one member down and one behind or full](../bugs/client-long-listing-lacks-new-name.md). Otherwise, storm: 125,120 Go calls beside one fault; AListingOutlastsTombstones (-full); AServerThatIsCutOffFromItsPeersFailsNoCall (-full); outside ADeathFailsNoOperation |
| P39 | **broken** | Open: `sleeper-with-seat-forgets-votes`; `sleeper-in-joint-view-forgets-votes`; `given-up-time-stays-in-vote-logs`. Otherwise, TheNumberOfCopiesChangesUnderLoad; outside RestartsCloseTogetherFailNoOperation (-long) |
| P40 | held | outside ForgedRetriesHurtNobodyElse (-long); outside ForgedUpdatesAndExpirySpoilNothing (-long); the review's reproducer of `security-digest-cancels` |
| P41 | held | storm: 126 drains; EveryOriginalServerIsReplaced |
| P42 | **broken** | Recorded cost: [a rebooted server, or a new pod, waits for every member](../old-disks.md#what-it-costs); [a handover waits without limit for a value that gives I/O errors, and up to 90 s, not 30, for a damaged one](../bugs/store-bad-sector-crash-loop.md). Otherwise, storm: 126 drains; 26 drains during a lasting cut; 32 waits to settle; ADeadStandInStopsNoFallToThreeCopies (-full); AHalfCutNewcomerStopsNoDrain (-full); AHandoverNeedsOnlyTwoMajorities; HandoversSurviveADeathAtEveryStep |
| P43 | **broken** | Recorded cost: [a handover waits without limit for a value that gives I/O errors, and up to 90 s, not 30, for a damaged one](../bugs/store-bad-sector-crash-loop.md). Otherwise, storm: 589,303 calls linearized; 126 drains; ADrainWaitsForASuccessor; the review's reproducer of `security-digest-cancels` |
| P44 | held | AKeeperThatMissedARecoveryIsNotClearedForWiping (-full); OnlyItsOwnClusterClearsADiskForWiping (-full); TheOnlyReadableValueIsNotClearedForWiping (-full) |
| P45 | **broken** | Open: `dark-region-wait-starts-again`. Recorded cost: [a rebooted server, or a new pod, waits for every member](../old-disks.md#what-it-costs). Otherwise, storm: 32 waits to settle; DeathsBeforeTheCopiesAreCompleteLoseNothing |
| P46 | held | AStandInRemembersThatItsCopyIsIncomplete; DeathsBeforeTheCopiesAreCompleteLoseNothing |
| P47 | **broken** | Open: `caught-up-disk-refused-late`. Recorded cost: [a rebooted server, or a new pod, waits for every member](../old-disks.md#what-it-costs). Otherwise, storm: 32 waits to settle; 232 servers' logs without a panic; ServersMeetAgainAfterAFirewallRejectedThem (-full) |
| P48 | **broken** | Recorded cost: [a rebooted server, or a new pod, waits for every member](../old-disks.md#what-it-costs). Otherwise, ACutOffRegionServesNothingAndMovesNothing |
| P49 | **broken** | Recorded as impossible to keep: a sleeper that takes over 10 s to find the cluster tries a retired server every 10 s, as it can't tell that from a firewall. Otherwise, storm: 87,695 calls after healing; ASuccessorFindsSeveralSleepers (-full); SleepersCatchUpInOneJump |
| P50 | held | a probe (two rival inits cut short, one server killed 40 to 540 ms in, and a rerun: one working cluster in 6 of 6) |
| P51 | held | ADeadStandInStopsNoFallToThreeCopies (-full); TheNumberOfCopiesChangesUnderLoad |
| P52 | **broken** | Recorded cost: [an upgrade from a build with no witness waits for every member, unless the operator vouches for the disk](../bugs/upgrade-trusts-slightly-old-disk.md). Recorded as impossible to keep: older builds lack the new protections, so those hold only once an upgrade has ended. Otherwise, ADamagedDiskAtANewAddressFailsNoCallOfAnUpgrade (-full); ARestartAnswersEveryRedisCommandThatItApplied (-full); ARestartKeepsItsShardsAndItsTurn; AnOperatorsDay. No upgrade from an older build was run |
| P53 | held | storm: 589,303 calls linearized; 32 waits to settle; ADiskNeverVotesWithWhatItHasForgotten |
| P54 | **broken** | Open: `lone-damaged-write-after-power-cut`. Recorded cost: [after a recovery, an object whose last copy can't be read fails until it is written, and so may one with two heirs](../bugs/bad-sector-stops-rescue.md). Otherwise, ABadSectorInAValueCostsNoVote (-full); ADamagedLastCommitIsNotTakenForTorn (-full); ADamagedWriteThatNobodyElseHadIsRetracted (-full); ADeathAndAFlippedBitLoseNothing |
| P55 | held | AFileThatIsCutOrLostCostsNoVote; LostTagsCostOneShardsVote |
| P56 | held | ASecondStartDoesNotProveAnOldDisk (-full); AnOldDiskCatchesUpBeforeAnyRead (-full); AnOldDiskOutwaitsAPausedPeer (-full); TwoOldDisksDoNotVouchForEachOther (-full); ADiskNeverVotesWithWhatItHasForgotten; TwinsNeverBothVote; the review's reproducer of `known-old-disk-crash-loop`; security ASetAsideDiskStopsNoWrites (-full) |
| P57 | **broken** | Recorded cost: [a sector in the log's tail that fails five starts counts as damage, and the disk is set aside](../bugs/store-bad-sector-in-tail.md). Otherwise, ARefusedFileOperationLosesNothing; OtherVersionsAreRefused |
| P58 | held | ABadDiskStopsItsServerAndAcknowledgesNothing (-full) |
| P59 | **broken** | Open: `full-and-behind-beside-dead-member`; `reserve-allowance-stops-conditions`. Otherwise, LocksDoNotStarveTombstoneGC (-full); security AFullServerThatIsBehindDeletes (-full); security ASetAsideDiskStopsNoWrites (-full); security ChangesOfExpiryFillNoDisk (-full); security DeletingFromFullServersStopsNone (-full); security AFullDiskRefusesGrowthAndServesTheRest |
| P60 | **broken** | Recorded cost: [while the time is in doubt, objects with a time to live are unavailable and none expires, even in a shard with its majority](../bugs/clock-doubt-stops-healthy-shards.md). Otherwise, LostShardsRefuseUntilAnOperatorAcceptsTheLoss |
| P61 | **broken** | Recorded cost: [a rebooted server, or a new pod, waits for every member](../old-disks.md#what-it-costs). Otherwise, AKilledProcessServesBesideADeadServer (-full); WithoutAMajorityNothingIsAnswered |
| P62 | **broken** | Open: `former-member-refuses-last-copy`; `restarted-successor-stays-behind`. Recorded cost: [after a recovery, an object whose last copy can't be read fails until it is written, and so may one with two heirs](../bugs/bad-sector-stops-rescue.md). Recorded as impossible to keep: [`recover` leaves out an object in doubt, and saves and names it](../bugs/recover-undeletes-just-updated.md); older builds lack the new protections, so those hold only once an upgrade has ended. Otherwise, AClusterIsRecoveredFromItsLastSetAsideDisk (-full); LostShardsRefuseUntilAnOperatorAcceptsTheLoss; RecoveryInAHandoverKeepsWhatAnySurvivorHas |
| P63 | **broken** | Open: `former-member-refuses-last-copy`; `restarted-successor-stays-behind`. Recorded cost: [a nearly full server deletes a set-aside disk once a majority has its objects, and not all copies](../bugs/store-set-aside-blocks-writes.md). Otherwise, AClusterIsRecoveredFromItsLastSetAsideDisk (-full); ARecoveryLosesNothingOfAPausedKeeper (-full); TheLastCopiesMoveOnWithTheFleet |
| P64 | held | storm: 5,428 restored objects, each checked as a read; ABackupLacksNoObjectThatWasNeverAbsent (-full); AnOperatorsDay |
| P65 | held | AnOperatorsDay |
| P66 | **broken** | Recorded cost: a restore needs an administrator's token and every member, or else `--allow-lower-versions`. Otherwise, storm: 5,428 restored objects, each checked as a read; ARestoreKeepsWhatIsWrittenMeanwhile (-full); ABackupKeepsExpiry; AnOperatorsDay |
| P67 | held | security ClosedByDefault |
| P68 | held | conformance Certificates; security Attacks |
| P69 | held | security AWriteOnlyTokenLearnsNothingOfTheOldValue; security Attacks |
| P70 | held | security OneTokenCannotTakeEveryConnection (-full); security AnIdleHTTPConnectionEndsWithItsToken; security Attacks |
| P71 | **broken** | Recorded cost: [a subject may have four times its `bytes` in Redis pipelines, and 64 more HTTP connections for one request each](../bugs/ops-redis-long-pipeline.md). Otherwise, DroppedWatchesAreChargedForTheirReads (-full); UnwatchedEventsAreFreed (-full); security ATokenBoundsValuesAndNewNames; security Attacks |
| P72 | held | AFullHubLeavesRoomForCalls (-full); OneLargeWriteToAWatchedObjectFitsInMemory (-full); QuietWatchesLeaveRoomForCalls (-full); UnwatchedEventsAreFreed (-full); security ChangesOfExpiryCannotExhaustMemory (-full); security ChangesOfExpiryFillNoDisk (-full); security KeyUpdatesStallNoServer (-full); security NestedPlacesFailNobodyElse (-full); security OneTokenCannotTakeEveryConnection (-full); security TenThousandCallersWithNoToken |
| P73 | held | security Attacks; security WithoutCredentials |
| P74 | held | security ALapseIsNeverARequestsAnswer (-full); security Rotation |
| P75 | held | imports TheProductionImageLinksNoRigOrFaultHook. That test inspects the build, and starts no server |
| P76 | held | StuckClientsHurtNobodyElse; ThreeTimesCapacityIsRefusedAndThenForgotten. Short forms only, which skip the assertions on speed |
| P77 | held | AWrongFlagLeavesNothingBehind; MistakesGetAClearErrorAndChangeNothing; a probe (15 of 15 checks of HTTP and Redis edge cases) |
| P78 | **broken** | Recorded cost: [a rebooted server, or a new pod, waits for every member](../old-disks.md#what-it-costs). No Kubernetes was run |
| P79 | held | conformance ALargePutGetsThroughASlowUplink; conformance ALateWriteUndoesNoLaterOne; conformance APlaceArrivesOverASlowDownlink; conformance AnOwnerOutlastsTheLostAnswerToARenewal; conformance BusyPlace; conformance Calls; conformance Certificates; conformance Churn; conformance MergedAddsHideNoOverflow; conformance Order; conformance Ownership; conformance Pairs; conformance Rules; conformance WatchesSurviveAChangeOfNetwork; outside PromisesHoldThroughFaults (-long). Open bugs that are counted under other promises were not tried in each language |
