# The tests that changed after `423a2fdf`

A reader who wrote none of them read the diff of every test, oracle and model that was changed or deleted, up to `29c0a7a5`. It ran only those that it tried to tighten.
Files that only gained cases are not listed. The benchmark's code was not read.

## Looser

| change | verdict |
| --- | --- |
| `playSlowHeir` applied a retry, where it had applied the first attempt | The usual order had gone from `TestAnAddCountsOnceThoughTheHeirsClockIsSlow`. **Restored:** each scene now plays both, and passes |
| `TestALeadNeverGrows` and `TestClocksThatAreSetRightAtAnyMomentGainNothing` give an operator's word if a server asks for one | As strict about gains, but **looser about progress:** nothing checks that the word was needed. Of 480 runs each, 167 and 26 now ask, where none could. That is the rule's price. We tried to require that the confirmed time had first lost 0.1 s, and dozens of runs failed. Their loss may have been in an election that was never confirmed, which was not traced. Not kept |
| The operator of the disaster seeds wipes a halted follower of a rival recovery, and restarts any other halted server | **Looser:** no seed fails for a needless halt, and none uses `--give-way`. Only scenes and tests on real processes cover those |
| Of the planted bugs that seeds had to catch, 22 now try a scene first, and three more have only a scene | Each must still be caught. **Looser about the seeds:** only `-rate` shows that they still reach those rules. Not restored, since any change to the core can deal a rare catch away |
| The seeds for planted bugs of clocks are 2,000, where they were 1,000 and 400 | **Slightly looser** about the seeds |
| Test clusters start servers with `--linger 0s`, unless they have a balancer | The old tests keep their timing. So the shipped default meets faults only in the tests that ask for it |
| CI runs the jobs that only compute first, and hands out 0.85 of a core, not 0.95 | No test's limit has changed, but the fault tests have a quieter machine |

## A rule changed, and its test with it

| change | verdict |
| --- | --- |
| `TestRivalRecoveriesEndInOneChain`, `TestARepeatedCommandOverrulesNoWriteAfterARecovery` | As strict. They require the halt and the rival's name, and keep every later check |
| `TestARebootedServerAwaitsADiskThatIsSetAsideUntilForget` | As strict: a refusal, the named wait, and a read after `forget` |
| A disk with no record, in `rescue` | As strict, with more rows. The price is in the conditions: a real put that only that disk has is now saved aside and not served, and **a real delete is lost.** Two tests had required both to be kept |
| `TestASetAsideDiskWaitsForRoomForAShardThatDoesNotFit`, `TestNoErrorCostsASetAsideDiskAShard` | Stricter about the data. The refill has the same limit, from when the disk is enlarged |
| `TestALongSuspensionNeedsAWordToo`; `leftout.pml` | As strict. The model drops an assumption about restarts. Its `UNSAVED` has gone, but the planted "a restart ends the wait after a step" stays |
| `TestOneFetchOfAnAddCountsOnce` gives way to `TestFetch` | Stricter: a real browser, and the add must succeed too |
| The oracle of recoveries strikes out a survivor that a later disaster takes | The old oracle was wrong. It strikes only servers that the disaster removes |
| `TestASearchTriesEverySeed`, `TestSetClusterShakesHandsAgainAndLosesNothing`, `TestTheFarCopyIsNeverReplacedAtHome`, `TestAServerTakesNoShardBackThatFilledIt`, `TestTheHookForEC2`, `TestSixtyServersHaveTheTimeWithARegionDark`, the refused headers, the scenario of a stand-in | As strict, or stricter |
| `TestAMixedUpgradeIsRefused` is skipped from `423a2fdf` | It still runs from both older releases |
| The core may use `plant.Bug`; Spin's states are not compressed | As strict. A test shows that no build but the planted one has a site, and a search that runs out of memory still fails |

## Expected failures that went

| change | verdict |
| --- | --- |
| Those of two old disks, a given-up shard, a forgotten recovery, a late first attempt, slow clocks, a restore's token, a last commit, a disk with no room, two disks with no record, and a late await | Stricter: each is an ordinary check, of the same scene or a wider one |
| Those of an unanswered write, a lone damaged write, and a live object in doubt | The behaviour is **unchanged,** and is now a condition. The new tests assert it and its way out |
| `TestATimerThatIsALittleWrongHasNoConfirmedTime` | It asked for what no server can know, and scenes replace it. No test shows the retry that still gives a short life, nor the two cases that are left in C# |
| `TestAWatchedMassExpiryWithTransactionsFailsNoOtherCall` | An ordinary check behind `-starved`. CI did not run it before and doesn't now, and `./test.sh open` no longer does |

## Later changes

Those after `f4ab4a28`. None was run, and no planted bug went.

| change | verdict |
| --- | --- |
| `checkDrop` excuses a disk that has lost its consent until it hears of the choice | **Looser, with reason.** It needs the same epoch and members, and a scene shows that a new consent ends the excuse |
| A forced view may seat a lost server that died during the command, while gossip lists it | **Looser, with reason:** no server can know of that death. One that died before the command still fails the seed |
| A copy whose drop was issued before the loss, on a disk that is then wiped, is no survivor | **Looser, with reason.** `checkRelease` has judged that drop. No scene shows the bounds of this excuse or the last |
| The operator repeats `recover` if no running process has the forced view | As strict. No check is gone |
| The allowance for leaks grows by one item for each server and three for each shard | **Slightly looser** wherever the new lists are not full. It is the most that they can hold |
| `TestTableIsAMap`, the heir's scene, the mutant of followers' bytes, the stages' new methods, `t.Parallel` in the simulator, and `maphash.Bytes` in the core | As strict |
| The two new tests of a value that is sent ahead put the third member further away | As strict: the read must still go to the stand-in |

The new rule `outrunServerIsTriedAgain` begins again, without a limit, whenever its set-up takes over a second. A client that was always that slow would hang it, and not fail it.

## Planted bugs

A script compared the 552 names in the simulator's lists at `423a2fdf` with those in `bugs/`. The five of the server were compared by eye, and are all there. Sixteen names are missing:

- Fourteen have new names, or were second entries for one mutation. Each is still under its old kind of trial, though "an heir's empty vote log passes for complete" now tries a scene first.
- "A step that ends a lead is always a suspension" and "a copy of a disk has its original forgotten" went with their code.

Each old mutation was read beside the line of its new site, and breaks the same rule. Where that line only opens a block, the block was not read.
