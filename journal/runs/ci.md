# CI with the first schedule

[The schedule](../ci.md) on one virtual machine with 32 cores, each run from a clean clone. Other work used up to eight of the cores during the first four runs.
Go's build cache was kept between runs, but the project's own packages were cold in the first.

**With this schedule CI first took about 16 minutes, where it had taken 35 to 37. None of these six runs passed whole.** The target was under 20 minutes, and five passes in a row.
No check of a history found a wrong answer. A run has 279 jobs and takes about 17,000 s of CPU.

## `.ci/run`

| commit | time | jobs that failed |
| --- | --- | --- |
| `6f1a5a0` | stopped at 4 min | Two missed deadlines, as the computing jobs were on all cores. The schedule was changed |
| `6a7efdb` | stopped at 16 min | Six. One was a defect: `b0e2da9` made five copies move too much, and was reverted (`216942b`). Two were races in tests, since fixed. Three missed deadlines, and now have more cores or priority: the short-lived objects, and 6 and 7 below |
| `d818723` | stopped at 6 min | One race in a unit test, reproduced and fixed |
| `2807864` | 16 min 27 s | One: 3 below |
| `f7e3c62` | 16 min 2 s | One: 2 below |
| `842fa65` | 16 min 24 s | Three: 1, 4 and 5 below |

Three earlier trials of parts, on a machine with a load of up to 200, failed six, one and three jobs. Those were deadlines, a wait that ended too soon, and a crash of Mono at exit.

Since the fixes, with over 400 jobs and the tests of open bugs:

| commit | time | jobs that failed |
| --- | --- | --- |
| `2fb6ed3b` | 23 min 22 s | One: [a restore was too slow](../bugs/ci-restore-at-half-pace.md) |
| `ab661606` | 22 min 46 s | **None** |
| `cdde2b06` | | `TestLimits -long`: 235 calls got through in 4 s, where it requires 300. No limit was exceeded. Over ten jobs started within 7 s of it, so it was probably short of CPU, but **that is not proven.** It now has the higher priority of the other jobs that assert on speed |
| `3debda7f` | 22 min 43 s | Two, both bugs in a client: the history check of `TestLimits -long` found [an absence with an old version](../bugs/ci-absence-with-an-old-version.md), and [Mono crashed at exit](../bugs/ci-mono-crashes-at-exit.md) |
| `40642deb` | 23 min 45 s | Two: [one lost packet ended an idle connection](../bugs/ci-one-lost-probe-ends-a-connection.md), and no random seed caught a planted bug, which now has a scene |
| `c4c1f397` | stopped at 11 min | Five missed deadlines: `TestShortLivedObjectsDoNotPileUp`, `TestUpgrade`, `TestAnOperatorsDay`, `TestAWrongClockLeavesNothingBehind` and `TestSleepersCatchUpInOneJump`. Most jobs took longer than in the run before, some by half, and the host was stealing up to 19% of the CPU. That it was the only cause is not proven. The schedule now starts fewer jobs while that happens, which takes longer |
| `5429b8f7` | stopped at 3 min | `TestShortLivedObjectsDoNotPileUp`, as 7 to 9% was being stolen. On a quiet machine it then passed at `3debda7f`, `40642deb` and this commit with much the same latencies. It now has more cores and fewer jobs beside it, and the computing jobs pause while cores are stolen |
| `5e4d4095` | stopped at 3 min | None, with up to 34% stolen, but it would have taken far longer than usual. Run apart instead, all the computing jobs, the open bugs and 75 of the other jobs passed, the five above among them. **No whole run of this commit has passed** |
| `203ea8e5` | 48 min 36 s | **None** |
| `6a3e1822` | 48 min 47 s | **None.** The host stole 2 to 14% whenever we looked, so the computing jobs were paused for most of half an hour. The target of 25 minutes is missed |
| `1b4b0940` | 27 min 53 s | **None,** on a new machine |
| `87c5a804` | 24 min 27 s | One: the race detector itself crashed in a test with virtual time. Fixed in `0be51f43` |
| `87c5a804` | 24 min 34 s | Three. `TestABackupFitsItsReadsToASlowLink` failed about once in 200 runs until `0be51f43`, and has since passed 1,500. `TestChangingTheNumberOfCopies` found [a bug](../bugs/ci-interrupted-change-of-copies.md). The output of `TestHandoversSurviveADeathAtEveryStep -full` was lost; [two](../bugs/ci-newcomer-outrun.md) [causes](../bugs/ci-stand-in-discards-warm-up.md) have been found and fixed, and it can still fail on a very slow machine |
| `dfe4f64f` | 50 min 38 s | One: `TestThreeTimesCapacityIsRefusedAndThenForgotten` left 4.4% of its failures unknown, where it allows 1%. The host was taking cores away, so the computing jobs had been paused, and then ran beside it. It now waits for them. That they caused it is not proven. With the new schedule that job then passed, in its one run. **Only the schedule and documents have changed since, and the whole of CI has not been run again** |

The tests that assert on speed with little to spare, `TestLimits` among them, now get four cores each once the computing jobs have ended.

## The seven failures, and their causes

1. Updates went on failing after two wrong clocks were set right: [fixed](../bugs/clock-fast-pair-blocks-updates.md).
2. A call failed at the instant that its token's key was retired: [fixed](../bugs/security-lapse-fails-a-get.md).
3. An overload left 1.01% of its failures unknown: [fixed](../bugs/overload-leaves-unknown.md).
4. `TestAMassExpiryCostsAPlaceFewReads` counted too many reads: [fixed](../bugs/ci-mass-expiry-reads.md).
5. `TestAStandInRemembersThatItsCopyIsIncomplete` saw no backfill: [the test was wrong](../bugs/ci-stand-in-never-stood-in.md).
6. A connected client stalled for 3.5 s in a flood of Redis commands without a token (`6a7efdb`). Another flood had a higher priority at the time, and the two have had the same since.
   It has not come back, and **the cause is not proven.**
7. A change of the number of copies ended as unknown: [fixed](../bugs/ci-refusal-ends-unknown.md).

**The 1,039 stray files** of `737bcc6` were named after numbers, and held metrics: `0.190076` had `theseus_live_bytes=190076`. That fits a one-off `awk` command with a bare `>` among the arguments of `printf`,
which awk takes for a redirection. No script in the repository does that.

## `./test.sh` on two cores

Each run is from a clean clone and an empty build cache, with Node, Mono, Spin and Chromium installed. The rest of the machine was busy.

| commit | time | result |
| --- | --- | --- |
| `3bee9b0`, the old schedule | 25 min 54 s | Failed: completing a name took over its 1.5 s. That test now runs by itself |
| the first form of the new one | 17 min 47 s | Failed: one test's build overwrote the others'. Fixed in `6f1a5a0` |
| `4b425a3` | 15 min 34 s | Failed: a flood was starved by the fault tests, which it no longer runs beside; and a race in a test, since fixed |
| `f7e3c62` | **15 min 35 s** | **Passed** |
| `89c9a05b`, with a warm build cache | **17 min 35 s** | **Passed** |

Failures 1, 3, 6 and 7 are in forms that `./test.sh` doesn't run. The others can fail it too.

## After `a7246072`

The first two runs shared their machine with other work.

| commit | result | failure | cause |
| --- | --- | --- | --- |
| `37fe3e12` | 4 of 483 failed, in 33 minutes | `TestWatchesThatAreDroppedLateKeepToTheByteRate` | The new table of operations refused an unwatch that had a name |
| | | Three groups of planted bugs | One had too few seeds, and one had gained a second guard. The third was new, and was mended with the second |
| `201b15f4` | Stopped early; the host took up to 19% | `TestADeathFailsNoOperation` | [A put lost its version](../bugs/slow-sync-costs-put-its-version.md) |
| | | `TestARestartAnswersEveryRedisCommandThatItApplied`, and in the same seconds `TestARestartKeepsItsShardsAndItsTurn` | **Not fixed.** That restart took 6.6 s, where the other four took 2.2, and 30 commands were applied unanswered. We infer that the disk stalled for longer than a restart waits for its requests |
| `b89da00b` | Stopped early, alone on its machine | `TestTenThousandCallersWithNoToken` | **Not fixed.** [The disk stalled](../bugs/ci-shared-disk-stalls.md) |
| `dd7d55d9` | The same | `TestALargeCommitOnASlowDiskIsNoStall`, under the race detector | Its disk is in memory, so we infer that a wait for a processor used up its limit of a second. It now runs in simulated time, with the same limit and delays |
| `5a4d3dc6` | **Passed** twice, in 22 and 24 minutes | | |
| `b2c1530f` | Stopped after 481 jobs had passed, on a machine that was full of other work | Five tests, in seven jobs | New changes had broken them, and all were mended |
| | | `TestAServerThatIsCutOffFromItsPeersFailsNoCall`, `TestShortLivedObjectsDoNotPileUp` and two long runs of `test/outside` | **Not traced.** Calls timed out or outlived their deadlines. In the first, a neighbour said that it was short of CPU, and the server that was cut off called itself well again after 2 s |
| `f84b1fa4` | Only the simulator, Spin and the planted bugs; 1 of 36 jobs failed, in 19 minutes | Two planted bugs of write-offs were not caught | The oracle had begun to restart from the disks at a write-off, so three scenes compared the disks with themselves. They now use the state from before |
| `ad48663e` | 1 of 519 failed, in 32 minutes, alone on its machine | `TestARestoreKeepsPlacesWhoseOnlyObjectsMove` | [A restore closed a place that it was going to keep](../bugs/restore-keep-misses-whole-place.md) |
| `348577b4` | 1 of 519 failed, in 25 minutes | `TestAServerThatIsCutOffFromItsPeersFailsNoCall` | [A collection overtook a retry](../bugs/retry-stuck-under-floor.md) |
| `d02a5974` | Stopped after 527 jobs had passed, on a machine that was full of other work | `TestAnOperatorsDay`, twice | [Restarted servers' gossip was taken for replays](../bugs/gossip-replay.md) |
| | | `TestASetAsideDiskStopsNoWrites` | [A fix that didn't work](../bugs/set-aside-deleted-early.md), and was undone |
| | | `TestAMixedUpgradeIsRefused`, `TestAnAdderWatchesTransactionsWhole`, `TestAReleaseEndsThePauseAfterAFailedRenewal` and `TestAClientFollowsItsPlace` | **Not traced.** Calls timed out or a client moved, all in the first ten minutes, while the load average was about 100. The second then passed 12 times |
| `cf35ea93` | 1 of 522 failed, in 40 minutes, beside some other work. The planted "a damaged value is left out of a copy" is now caught by only 3 seeds of 10,857 | `TestAServerThatWakesRefusesNoCallAndDatesNoneEarly` | [A fresh write was taken for stale](../bugs/fresh-write-refused-after-freeze.md) |
| `f84ebdee` | **Passed** twice, in 32 and 29 minutes | | |
| `93ac5fd0` | 1 of 545 failed, in 37 minutes, beside other work | A planted bug of places didn't link | We had trimmed Go's build cache during the run, as the disk was nearly full |
| `187f6057` | 1 of 547 failed, in 32 minutes, alone on its machine | `TestACutOffRegionMovesNothingWithFiveCopies` | There was no time to trace it, so we put the code back to `f84ebdee` |
| `a111e960`, which has that code | 1 of 527 failed, in 32 minutes | The same test | [A late `init` made founders lose their seats](../bugs/late-init-moves-shards.md). The revert had bought nothing, and was undone. One failure of a test says more about old code than two passes do |
| `7cb07e16` | 1 job failed, at a load average of 100 | `TestASplitSurvivesAPowerCutAtEveryStep` | [A buffer was written twice](../bugs/ci-split-test-under-race.md) |
| Some jobs, beside a whole run | 1 of 59 failed | `TestUnreadObjectsExpireAfterEveryServerRestarted` | Each server took 2 s to start, so the last was up only as the objects' second of grace ended. That second now counts from their time or from the last start, whichever is later |

## After `423a2fdf`

| commit | machine | time | jobs that failed |
| --- | --- | --- | --- |
| the first fixes, with the changes for speed merged in | shared, at a load of 50 to 105 | 31 min 19 s | 1 of 531 |
| `8b239935` | idle | 24 min 20 s | 1 of 534 |

**`TestHiccupsAtHighLoadRefuseNothing/small_reads`** failed in the first: 217,243 calls, at half of the capacity that it had just measured. Other work was using its cores, and the build had a short tag range that was then not shipped.
It passed alone and in the second run. The cause is not proven.

**`TestABadSectorHidesNoSmallCommitThatEndsItsSegment`** failed in the second, and the fault was the test's. It finds a value of one repeated byte in the log, and the random CRC before the value ends in that byte once in 256.
The bad offset then lay just outside the value. In 3,000 runs of the tests that share that search, it began early 28 times, and three tests failed 28 times between them. Two of those are as they were at `423a2fdf`.
Searching from the end gave no failure in 3,000. No assertion changed.

## After `64cf5cc6`

CI refused `64cf5cc6` for 1 job of 574: [a write that began while two copies caught up stayed unknown](../bugs/write-beside-catch-up-stays-unknown.md). Only two of the five whole runs before it had passed.

### A hunt on six cores

Whole runs are too few to find a failure that comes once in twenty. So we built the tests once, and ran their jobs in random order on six cores, with more at once than CI allows, while other work shared the disk.
**The long and costly jobs ran once or not at all,** and the overload tests, the upgrades, the storms and the race detector did not run.

| what | runs | failed | cause |
| --- | --- | --- | --- |
| The test that CI refused, 30 at once | 84, and 134 after its fix | 17, and 0 | Above |
| 486 jobs of `faults`, `security` and `outside` | 1,914 | 1 | A new test appended through a client that keeps no order. Fixed |
| | | 3 | **Not traced.** `TestObjectsExpireOnTimeThroughFaults`, `TestTwoOfFiveDyingWithClocksAnHourApart` and `TestNestedPlacesFailNobodyElse` missed deadlines in the same three minutes. Compilers and the simulator had brought each core to 15 waiting threads |
| Each package of unit tests | 2 to 4 | 2 | `TestGarbageIsCollectedOnlyOnceItFillsTheRoom` required a concurrent collection to end within 32 MB. It failed 33 of 100 crowded runs. It now checks the collector's settings, and passed 300 |
| `conformance`, whole | 2, and 1 after the fixes | 1, and 0 | Below, and `TestChains/typescript`, whose writes waited 10 s in those same minutes. That is **not traced,** and it then passed 9 times |
| `TestRules`, 20 scenes at once where CI plays 4 | 1 | 3 scenes | Below |
| The same, 40 at once | 1, 1 after the first two fixes, and 1 after all | 11 scenes, 2, and 0 | Below |
| `e2e`, `everycall`, `typescript` | 3, 2 and 1 | 0 | |

Crowding a suite tenfold was the cheapest way to find its races: three minutes showed what a whole run of it shows once. None was a fault of a client.

1. **A client whose first hello takes 200 ms dials again,** as its address may be a load balancer's. Mono can take that long to compile its code. The scenes took the first hello for the client's connection, and closed or advised one that it had dropped.
   They now take the one that is still open. We had suspected standby connections, and saw no scene fail by one.
2. The fake server could answer a ping in the middle of a frame that it was sending byte by byte. That is from the code; the scene failed once.
3. "A state that comes slowly is no batch" expected its client to stay, which is right only if the scene's first steps take under 500 ms. It now always has the client leave, and still fails with its bug put back.

The other failure after the first two fixes was Mono taking over 5 s to connect, and was left.

### The whole run of `ae8ec237`

2 of 583 jobs failed, in 30 minutes, beside some other work.

- **`TestARecoveryNamesWhatIsInDoubt`: the test was wrong.** It killed a server as soon as `inspect` showed its copy, which was not yet on the disk. With a slow disk that fails 3 runs of 3, and none once it waits for the sync. Nine other places had the same race.
- **The short `TestThreeTimesCapacityIsRefusedAndThenForgotten`** still failed calls 5 s after its burst, though it ran alone. That was the product: [large writes cost too much to refuse](../overload.md#large-writes-that-cost-too-much-to-refuse).

The jobs with servers used 14 to 25 of the 32 cores. But 57 of them used over a quarter more than was set aside, some of `test/outside` twice as much. They now get what they used, which should add two minutes.

### The run of `7c20c974`

It was stopped after 186 jobs had passed and one had failed. Under the race detector, `TestAGuestRunsBesideABusyHostAndReturnsToAnIdleOne` found a real flaw: [two idle loops never came to rest](../wake-ups.md#what-was-not-kept) on a crowded machine.

## A hunt with slow disks and stalls

Crowding had been tried, and the last races that CI met were with a disk. So we built servers, outside the repository, with one of three handicaps, and ran the cheap jobs in random order on three crowded cores:

- each sync takes up to 2 to 64 ms more, by server, and one in 150 up to 400 ms;
- one server in three takes 30 to 45 ms more for every sync;
- each loop stops for up to 120 ms about once a second, and a start takes up to 500 ms more.

That made 1,244 runs, of which about 220 only skipped. **Jobs of over 14 s of CPU were mostly left out.**

| test | failed | cause |
| --- | --- | --- |
| `TestASurvivorThatWasDownGivesAWholePlaceAtOnce` | 1, then 7 of 30, and 0 of 30 after its fix | **The test was wrong.** It killed the survivor once `inspect` showed its copy, which was not yet synced. The place then came back empty, or was rightly held back. It now waits for the sync, as its siblings do |
| `TestAFreezeInALongPipelineStartsNoMoreOfItsWrites` | 1, then 19 of 54 with a dozen clusters on one core | **The product, and not fixed.** What a full buffer held back counts as stale for only a second after the thaw. The starved server needed 1.2 to 3.5 s to refuse the commands before it, and so started the rest. Their caller was still connected. A longer limit would refuse a busy caller's fresh pipeline for as long |
| `TestWatchesThatAreDroppedLateKeepToTheByteRate` | 1 | Servers sent each other 54 MiB a second, against a limit of 32, while one was sick for want of CPU. **Not traced.** In CI it has cores of its own, and read 25 |
| `TestAServerThatStartsAloneFailsNoRetry` | 1 | Probably the handicap: a start took 2 s in that run, and the calls' 10 s ran out |
| Eight others | 1 each | A first form of the second handicap added 100 to 200 ms. Its servers were rightly called sick, and so never settled |

Other runs, on the same cores:

| what | result |
| --- | --- |
| Each package of unit tests, eight times, stopped for up to 0.3 or 0.5 s about once a second | 1 of 352 failed. `internal/mesh` ended with no output, so we infer a signal from outside. It then passed 10 times |
| `TestReplacementWithNoticeFailsNothing`, eight at once on one busy core | 0 of 80 failed, where one in eight once did. It has left the known issues |
| CI's mutants of the clients, twice; `TestRules`, 12 scenes at once | Passed |
| The two new upgrade tests, two at once | 4 of 4 passed |
| `TestSleepersCatchUpInOneJump`, short, but with 3,000 clients | 27 clients took five or six rounds, and the long form allows four. They all wake in one process, so that job now has five cores set aside |

## The last two whole runs

Both failed, so **19 passes in 20 is not met.** No whole run followed the last two fixes.

| build | result | test | cause |
| --- | --- | --- | --- |
| `237ded11`, beside other work | 597 of 598, in 38 min | `TestHiccupsAtHighLoadRefuseNothing` | **The product,** [now fixed](../surge.md): a server that had refused nothing called itself overloaded, and the client then failed other writes unsent |
| `bdf88643`, alone but for its last minutes | 597 of 599, in 35 min | `TestADiskNeverVotesWithWhatItHasForgotten` | **The test's set-up.** It looked for its write in the last file of the log. Once a segment is half full, that is an empty spare. It now looks in each |
| | | `TestDisksInTheirReserveTakeTrimsOfLogs` | **The test's set-up.** It crowded a disk once, while the server was freeing room. The server then had no need to clean as far as the test waited for. The crowding now goes on until it has |

The store had not changed since the last run that passed. The disks were gone, so both causes are from the logs and the code. After the changes, the first passed 12 runs of its three affected cases, and the second 12 of 12.
A second reader forced each cause, and saw the old test hang or fail and the new one pass. It also found that the second no longer required cleaning alone to end the server's refusals, so that check is back, and it then passed 40 runs of 40.
