# A second reading of the changed tests

A reader who wrote none of them went through the changes to existing tests, oracles and planted bugs from `5a4d3dc6` to `629ca97b`. Renames, and expected failures that became plain assertions, are left out. Verdicts are by reading unless a run is named. The planted bugs and mutants were not run.

The first three were then tightened as the reader proposed. The fourth is now [an open bug](bugs/last-drain-forgets-cluster.md).

| test | change | verdict |
| --- | --- | --- |
| `TestMutations` | A mutant gets three runs to be caught | **looser and not justified**: it reruns until it passes, and any chance failure of the rule counts as a catch |
| sim, "stands in before it has caught up" | Off for every shard of three in a seed that may want five | **looser and not justified** at that width: only an invitation marked `Beside` needs it. With other invitations judged again, 3,000 seeds pass |
| sim, "the last copy" in `checkRelease` | Passes over a disk that has only a horizon, in every seed | **looser and not justified** outside disasters: no reason is recorded, and 3,000 ordinary seeds pass without it |
| sim, end of a drain in `finishEvent` | In disasters, the last server that knows the cluster stays, though the product would let it go | **looser and not justified**: it is not recorded. Without it, seed 8000000143 (1 of 600) never recovers |
| `TestOnlyWritesAndTheirReadersWaitForTheFarCopy` | A hot read may take a write's time | looser but justified: it showed what the home's loss could undo. Settled reads keep the limit, at more servers |
| `TestACutOffHomeReadsAPlaceInWhichAnObjectExpires` | Replaced by two tests | looser but justified: see below |
| `TestACutOffServerTellsItsClientsToMove` | Replaced by the rule "a region that serves nothing is left" | looser but justified: it required one fix, and the rule requires the result of all three clients. Earlier clients still stay |
| sim, `healMajorities` | Leaves two servers up, and a sound one in a second region if writes need it | looser but justified: progress is not promised otherwise, and earlier seeds had neither homes nor lone heirs |
| sim, `maySift` | An orphan of a shard with a home may drop a version | looser but justified: never the newest that a client was told, and only if a majority lacks it |
| sim, `hasCollected` | A far copy with only a horizon may go | looser but justified: the object is absent either way |
| sim, `disksWith` | A disk that was turned back counts as it was | looser but justified: that is the fault's doing, and plain objects and counters already counted so |
| sim, idle footprint | Allows for the saved regions | looser but justified: by just the new state |
| sim, checks that yield to a recovery (`journal/disasters.md`) | Tags, marks, sums, refusals, listings and indexes across eras | looser but justified: they yield only at a loss, a recovery or a write-off, where these oracles didn't run before |
| sim, `rewindLater`, forgery and wall clocks | Some faults are left out of disasters | as strict for earlier seeds; the gaps are recorded |
| sim, `recoverWithout` | Restarts every server | as strict; the old scene now has a test that requires a refusal |
| sim, `recoverFromLoss` | Stops naming a server with no shard; checks places | stricter |
| sim, `checkGapless` | Takes the expired version for its expiry | as strict: the check is new, and the far copy makes the same expiry |
| sim, oracles of regions, histories and places | Judge every answer, fail an inexact verdict, and resume after a write-off | stricter |
| `TestNoAcknowledgedWriteIsLostWithItsHome` | Checks the whole history | stricter |
| `TestAHorizonThatIsAhead…DeletesNothingEarly`, both | Require success on the live version, not a refusal | stricter |
| `TestTheOldestUnknownCommitsAreWithdrawn` | The old one required the bug | stricter |
| `TestAStepSendsTheClockOfTTLUntil` | Requires the date to be sent, not refused | as strict |
| `TestAListingInASpaceFailsAtAServerThatKnowsNone` | Requires both kinds of error | as strict |
| "a listing hides nothing in another space" | Its fakes allow chains, and so spaces | as strict |
| "other calls wait for a chain", `LateAwait.cs`, `readPlaceSlowly`, the test of three copies to five | More steps or checks | stricter |
| The controller's tests of Kubernetes, and its rights | A deleted object proves nothing; the old ones required the bug | stricter |
| `TestPutBackChoosesNoValueFromBeforeADelete` | New names, and a delete too | stricter |
| `TestAFlushedPutUndoesNoLaterAdd` | The survivor has the flush's record | as strict: `TestForgetBringsBackNoFlushedPut` requires that a real flush leaves it |
| `TestAnOverruledCopyThatWasMergedSavesNothing` | The oracle's own read is not lost | as strict |
| `TestADamagedWriteHoldsUpNoFallToThreeCopies` | Reaches four members another way | as strict |
| `TestADarkHomeHoldsUpNoRecoveryOfAnotherHome` | Awaits the salvage first | as strict |
| The two tests of a hidden commit | The bad sector is on the names | as strict; the header has a stricter test |
| `renewal` in `test/security` | Round 0 no longer excuses a redial | stricter |
| Scenarios, the upgrade's steps, placement's model and `unseen`, wire samples, the gossip packet, stubs | Follow the code | as strict |
| Planted bugs and mutants that were requoted | Follow the code | as strict |
| Planted "a clock that waits denies no time" | Disables the rule, not one use of it | looser but justified: a new rule masks the old edit |
| Planted "a census counts an answer from an older view" | Caught by a script, not by seeds | as strict |

## Two reproducers

`cut-off-home-stops-reading-a-place` still shows, and the script is now wrong. It reads a whole place that has a write which only the home holds, and such a read now waits, so that no value can go back. On real processes the expired object gives 404 and a lasting one 200. With the write left out, all six reads of the place succeed. The cost is real: the script's control, with a write of 1 KB, used to pass and now fails too. So any write to a place during a cut stops reads of the whole place until the heal. The bug's entry says that this must be so, which is too strong: `journal/shown.md` has a design, not built, that would show the earlier state.

`far-copy-drain-never-ends` says absent because the command exits 6 with its reason, which is one of the two fixes that its report asked for. But the script would take any exit at all, and the server still doesn't finish. Only the command's hang is fixed, and it is right that the expected failure and the known issue stay.

## Where no fix is said to be possible

These arguments don't hold, or cover only a part:

- `full-successor-stays-behind`. The leaver had the writes, and is released when its successor gives up. It could keep its copy. That the majority was lost puts this outside the promises, but doesn't rule out a fix.
- `cloned-twin-shares-new-space-seat`. The bug is that a new space's founders lack the majority's check that other newcomers have, and that check was not tried. Only what would remain is impossible.
- `listing-lacks-last-new-name`. Sound for the last page. A `ListPage` whose listing was dropped could fail in place of giving less; that the documents allow the cursor is a choice.
- `stale-witness-from-old-build`. Sound once such a build has run. It doesn't show that the build couldn't be made to refuse the disk.
- `recover-undeletes-from-partial-copy`. It shows that nobody can tell. To serve the object, and not only save it, is a choice.
- `far-copy-drain-never-ends`. Sound for a dark home. It says nothing of the last server outside a home, whose shards have a majority.

The others are sound. So is the argument of `unanswered-write-undoes-later`, for a caller that keeps its connection or whose close is held up too. That of `lead-leaves-outage-out` holds given that late is the safe side.

## The tests that changed after `629ca97b`

A second reader, who wrote none of them, went through the changes up to `cf35ea93` in the same way. Nothing was run.

| test | change | verdict |
| --- | --- | --- |
| `TestShortDeadlinesLeaveACutOffRegion` | Became two rules for three clients, with 40 s to leave and not 15 | **looser and not justified** in its limit: the fixed clients took 8 to 11 s. That its servers now heed each request's time is right |
| `TestAWriteWithNothingToChangeWaitsForTheFarCopy` | Moved from a fake to real processes, under `-full` | rightly changed, as the rule has moved into the core. But **looser and not justified** in losing its control: no command has to succeed without the cut, and the value isn't checked |
| `bankOfThree`, `TestATornPlaceIsHeldBackUntilAnOperatorReleasesIt` | The survivor is in step before the first commit, and has synced before it is killed | looser but justified: both tests presuppose that. They no longer meet a survivor that missed the first commit |
| `TestWithFiveCopiesAnExpiryThatWasShownOutlivesItsHome` | The home may refuse the read, or show the renewal | looser but justified: that is the fix. The control and three copies must still show the expiry, though after 40 s and not 10 |
| `TestARecoveryFindsWholeTransactionsInTheSurvivorsProposal` | With five copies an operator must release the place | rightly changed: the hold is required, and then the same state |
| `TestASpareAdmitsADiskThatHasLostAStartAndCaughtUp` | The disk must stay while it is needed, and then go | looser but justified: no shard loses a vote that it needs. A sound disk is still given up with every member up, which the old test called the bug |
| `TestABurstOfCostlyRequestsStaysWithinItsSubjectsShare` | Calls that are put off don't count | looser but justified: it required the refusals. It now trusts the server's own count of those calls |
| "no unknown write is forgotten" | The room is checked only if the scene took under 10 s | looser but justified: older puts take none. A slow run skips that check without a word |
| `TestOldUnknownPutsHoldUpNoOtherName` | Became a rule for three clients; its put has 20 s, not 5 | stricter: the old failure lasted for any time |
| sim, `isWhole` and `checkChange` | Allow the state after any commit of a proposal, across a recovery | looser but justified: only whole commits, and for a failed condition only in a call that spans the recovery |
| sim, `noteLosses` and the operator | An only heir that has rebooted is a loss, and gets `recover` | looser but justified: that is the fix's cost |
| sim, `handshake` | A refused disk stays if the server's rule says so | rightly changed. A twin never stays there, so that case is not simulated |
| `spec/departure.pml`; "a put with an unknown follower is not retried"; `TestAStalledSalvageGivesWay` | No forgetting; unavailable for unknown; the dead keeper is named | rightly changed. The model keeps its assertion and both planted bugs |
| `TestADamagedWriteThatNobodyElseHadIsRebuiltAfterAPowerCut` | Wants the unacknowledged value, at all three servers | rightly changed. But the old scene, with damage beyond the parity, still needs `put-back`, and has no expected failure now |
| `damage`, `wornSetAside`, the store's tests of bad sectors | Destroy parity and echoes too, or move the bad page | as strict: the damage is still beyond repair. `TestABadSectorCostsASetAsideDiskOneValue` still reads past a bad page |
| `TestTheLastServerThatKnowsTheClusterDoesNotEndItsDrain` | Its survivor has no seat | as strict |
| `TestMutations`, `checkRelease`, "stands in before it has caught up", `requireLatest`, the write-offs of places, `TestAnOverruledSetAsideDiskIsSaved`, `TestAPageThatCannotBeReadForAWhileLosesNothing` | Fewer excuses, or more checks | stricter |
| Requoted mutants and planted bugs, their builds, and the mutants' job | Follow the code; four mutants at once, not eight | as strict |

Four fixes were undone, and the checks that came with them went too: the order of Redis pipelines, C#'s continuations, deleting a set-aside disk file by file, and large puts in the reserve. Those tests are as they were at `629ca97b`. But `csharp-second-await-goes-backward` and `set-aside-deleted-early` are open with no expected failure, though the deleted checks would serve as such.

The excuse in `finishEvent`, the fourth row of the first table, is still there, though its bug is fixed: [stale gossip can still let that server go](bugs/last-drain-forgets-cluster.md). So no seed with disasters tries that fix.

## Later arguments that no fix is possible

| limit | verdict | what could be tried |
| --- | --- | --- |
| `slow-clocks-set-right-expire-early` | **Doesn't hold.** The two histories look alike, so no answer is right in both. But a refusal is, and only "never step" was tried | Once an outage has been left out, let a step of all the wall clocks put the time in doubt until `confirm-time`. The expected failure requires a confirmed time, so it would reject this fix |
| `lead-clock-goes-back`, what stays | **Doesn't hold.** The argument names a fix, and declines its price. That is a choice of availability | With a lead, take no word that leaves a member unheard. Or let dates say which clock gave them, which was only rejected on paper. Let no drain end while its server's time is in doubt |
| `time-in-doubt-stops-expiring-objects` | **Covers a part:** clocks that disagree. At a cold start with a lead they may all agree, and the outage is left out anyway | Resume from the latest time that a majority of every shard has saved, as `c008a149` did, or show why that is wrong now |
| `redis-long-pipeline-cut` | **Covers a part:** some limit of size must exist. It says nothing of the 20 s, or of a slow reader at a restart | Keep a connection while it is still sending and is under the limit. Start no further command once a restart is due and replies are backed up |

Sound: the last names of `listing-lacks-last-new-name`, the write in `getmany-fails-other-calls`, `sleeper-tries-retired-servers`, the rest of `cloned-twin-shares-new-space-seat`, and `stale-witness-from-old-build`, whose count of commits was not repeated. So is `lost-open-record-waits-for-all`, since the absent member may have the only copy of an acknowledged update.

Fairly called choices, as none gives a wrong answer: `backlog-over-rate-fails`, `second-reclaimed-pod-unwarned`, `upgrade-stops-every-server`, `init-cannot-finish` and `restore-needs-every-member`.

## The tests that changed after `cf35ea93`

Up to `f84ebdee`, a reader found nothing relaxed. After that, the tester of each fix read the tests that it had changed.

| test | verdict | what was done |
| --- | --- | --- |
| `TestAWriteAfterASlowAnswerWaitsForAReset` | Looser: it no longer tried a caller with no answer yet | The old scene is back. It excuses a refusal after a stall of a second, which is the new rule |
| The oracle in `sim/stale.go` | Looser: it excused any server without a seat that admits a former heir | Narrowed. It now also requires that the server has a copy from before the recovery |
| `awaitTime` in the simulator | Looser: it gave an operator's word after any step of the wall clocks | No word where only a minority's clocks are wrong. It still doesn't check that an outage was left out |
| `TestALeadThatIsGoneIsForgotten` | Slightly looser: it gives a word first, as the new rule needs | Kept. It catches the reader's two planted bugs |
| `TestSlowClocksThatAreSetRightInASuspensionEndNoLifeEarly` | Had dropped its shorter suspension | It has both |
| `TestDamageToASplitDiskCostsWhatItTouches` | Had lost the case of a lost summary | Added |
| `TestASetAsideDiskOutlastsItsBackfill` | Could pass without its scene | It now requires the scene |
| `TestALeftOutCopySavesMoreOfAPlaceThanAProposalHolds` | Had lost a release after the server's return | `TestAPlaceIsReleasedWhileALeftOutCopyIsBeingSaved` |
| `TestOnlyAFarCopyVouchesForACommitThatIsOnlyProposed` | Rightly deleted, as it required the bug; two scenes replace it | Each term of `knowsRefusals` now has a case in a unit test |
| The simulator's clock | It now beats four times a second, as servers do, so those seeds take another course | |
| The limits of overload and hiccups; `Pause` | Stricter | |
| The others that those fixes changed | As strict | |

A later reader went through the changes to the scheduler and to some tests' scenes, and found no limit, seed or check loosened. Three make a test's life easier: fewer jobs are handed out for each core (0.95, not 1.15), the adder of `transactions_test.go` no longer runs in parallel, and the scenes of given-up writes wait for syncs.

## The tests that changed after `187f6057`

| test | verdict | what was done |
| --- | --- | --- |
| `TestAnOrphanOfAMemberWithNoRecordKeepsItsLaterWrites` | Looser: it had dropped its unmarked put and delete | Its old form failed, and so showed [a new bug](bugs/upgrade-gives-up-puts-since-recovery.md) |
| `TestAnAddCountsOnceThoughTheHeirsClockIsSlow` | Narrower: it sends attempts as clients do | The rest is [an open bug](bugs/late-first-attempt-repeats-update.md) |
| The oracle in `sim/stale.go` | Mostly stricter: it requires a copy. It uses the product's `AsOf`, so it can't catch an error there | |
| `TestALongCommandEndsAfterAHiddenClose` | Looser: 3 s had become about 4 | The limit is back, less the machine's stalls |
| `TestTheWritesOfOneLongCommandAreNotRefused` | Looser: it lost the case of unread input, and excuses a freeze that the product reports | That case is back. A false freeze would still pass |
| `TestAWatchKeepsItsRateBesideItsClientsGets` | Two more events for each move, with reason | |
| `TestEveryPackageAndTestHasAJob` | Slightly looser: open bugs' tests that need `-full` have a job, but CI doesn't run it | |
| `TestUnreadObjectsExpireAfterEveryServerRestarted` | The old form was wrong: the promise counts from a shard's having a quorum. The new one is as strict, but no longer limits how long three starts take | |
