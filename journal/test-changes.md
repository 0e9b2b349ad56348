# Changes to fault tests, and their reviews

A fault test that fails is a reason to fix the system. A test is changed only if it was itself wrong, or by a pure refactoring.
Someone who did not write the change then checks that the new form is as strict: no looser limit, timing, workload or seed,
and a check that can still fail. This page has the reviews since `4d7cf3e`. Earlier ones are in
[journal/runs/outside-check.md](runs/outside-check.md#tests-that-their-authors-changed).

| change | why | verdict |
| --- | --- | --- |
| `540a564` moves and renames packages | refactoring | Compared word by word afterwards: no number or condition of any test changed |
| One recording client for the fault, security, end-to-end and churn tests | refactoring | Stricter. Every byte of a value is verified, intervals are narrower, and an undocumented error fails all four |
| The default overload test asserts refusals and recovery; what compares speeds skips loudly without `-full` | it asserted nothing about overload | Stricter in both forms. The limit of one *unknown* in a hundred stays under `-full` only, as before; on two cores shared with a busy loop it was once missed, at 1.2% |
| Placement: a region that is mostly absent is no longer waited for by every shard | the case required that a shard with no margin waits a minute, which is a bug | As strict. On the same fleet it now says exactly which shards get a copy, and the end of a partition must move nothing |
| The demo has 2,048 shards and its first rate again | `53432b0` had made it easier | An exact reversal |
| Simulator: the leak check counts pools again; a stale disk is excused only after searching for each silent member; a twin is removed at its consent, not when it starts to warm. `test/outside` has 20,000 cross-checks and seed 1 again | they were looser than their first forms | Stricter. One part of the first form was wrong: it forbade a stale disk to join a new shard whose majority had never seen the lost commits. To that server and that majority the run is the same as an honest restart, in which promise 4 requires the join |
| `TestHeadsetsGetInThroughAFlood` connects its steady client before the flood | it counted a first dial during the flood as a lost connection | As strict, and the client now lives through the onset too |
| Tests of damage accept a repaired value where they required the disk to be set aside; the power-cut test skips loudly without a real disk | they required that one bad value costs the whole disk | As strict: each value is right or is reported under its right tag, the contents after repair are exact, and the history check is unchanged |
| Simulator: a draining server that gives up its vote after a timeout is wiped only if the shard's majority is truly lost | to let the last copies of a lost shard leave | **Rejected.** The real server would have exited 0 in the other case too. Two drains during a partition of a minute would then have cost a shard its majority, with no death |
| Simulator: the rule that a stand-in's copy is complete only with the old data ignores an earlier copy's record | after a crash, it took a dropped copy that had come back for the stand-in's | As strict: the stand-in's own record is always checked, and both planted bugs are still caught |
| The same, second try: a server with a vote hands its copy on and keeps voting | the system was changed instead | As strict: the simulator wipes exactly when the server would exit 0 |
| Simulator: the leak check allows for counters and their Paxos state | they are new objects | As strict for every seed without them. The allowance follows the disk, so it can't see internal objects that are never collected |
| Simulator: a retried write may be on disks under two tags, and may succeed with no version; eleven planted bugs are restated | the write protocol changed | Stricter in what clients see: a write is revealed under one version, which the put returns. A second tag needs an inquiry, a majority above the first, and no reader of it. A script of recovery had a race, and now fixes the moment |
| `TestADeathAndAFlippedBitLoseNothing` flips a bit in every large file | once it damaged nothing, probably as the largest file was a dead one | Stricter: more damage, and the same assertions |
| The scripted peers in the tests of tombstone GC play its new second round | the protocol changed | The same assertions. The leak check's gap above is closed: internal objects must expire |
| `b8c42aa`, `89d254c` and `029a167`: the simulator also damages values in a shard with no margin, but never the last readable copy | to cover a death plus a flipped bit | Read afterwards, as the last two narrowed the first without a review. Together they only add faults to the reviewed form, and what they leave out is outside promise 2 |
| The oracle for counters accepts a plain write with no version by the same rule | as above | As strict. Only a later plain write counts as having overwritten it |
| Simulator: a proposal to remove a member counts among the configurations that may become active | with the new change of copies, the faults went beyond promise 4's condition | Only additions. The system was fixed too: a removal needs promises from a majority of those who stay |
| Simulator: no twin is started once five copies may shrink to three | two twins are within what five copies can lose, but not three, and no server can know | Only runs with the new fault are affected. `test/outside` overlaps one twin with a shrink |
| The flood tests' connected client runs in a process of its own | it shared a scheduler with 10,000 attackers, which alone delayed it by 194 to 440 ms, against 32 ms from another process | As strict. The two rounds that failed had no such probe, so their cause is inferred |
| An empty value is no longer among the mistakes that must be refused | it is now legal | As strict: other bad input takes its place, and empty values get a test of their own |
| `test/outside` closes a WebSocket whose deadline has passed | its library had killed it, so the next put ended *unknown* with no fault | No check changes |
| `test/outside` accepts an HTTP put with no `ETag`, as it does an empty version at the other frontends | a put that was overwritten while two members lost their memory has no known version | **Looser for HTTP in runs with overlapping faults.** No read that begins later may return that value, and a run with one death at a time fails on any such put |
| `50bb1da`: the history checker learns conditional writes, adds and expiry | new operations | Read afterwards. A history without them takes the same decisions as before, and the checker's own tests are unchanged |
| Simulator: the change of copies always adds the servers that five copies need | it could leave four, on which a drain rightly waits for ever | No check changes |
| `greedyWatches` asks for a place of one object, where with `-full` it asked for one of 111 MiB | the limit on a place answered before the token's could | As strict: only the limit under test can refuse it, and the expected error is the same |
| `TestRecovery` lets a lost shard restart from an acknowledged write that is newer than its members' copies, and starts a second server beside a lone survivor | `recover` now also merges copies that no inspection shows; the runbook requires the second server | The lower bound, one start for each object and the ban on invented values remain |
| `bd8e027`: the simulator goes on resending an update that was refused | a new status says that an id can never be applied | Read afterwards. Stricter: late duplicates of a refused update must not be applied |
| The scene of a cut-off region runs both kinds of cut | the dice could choose one that cuts nothing outside a storm | Stricter: the same times and assertions, twice |
| `test/conformance`: a write that begins in `TestChurn`'s burst of restarts may end unknown, and each client also has its server killed alone | it demanded more than promise 5, with three members missing at once | A first form was **rejected**: it excused writes by when they ended, and killed only one client's server alone. The second holds every client to no failure outside the burst. It is **looser inside the burst**, where the system did leave a write unknown in 5 of 11 runs |
| The default form of `TestPlantedBugsAreCaught` tries one bug in eight, and skips the rest. `./test.sh full` tries all | all 98 took 1,300 s of CPU, which is 11 minutes on two cores | Accepted. **The default form is weaker**, and says so by skipping. CI tries every bug, with the same budget and seeds |
| Two planted bugs that needed 6,500 of the 20,000 seeds are left to scripts | to forestall a miss by chance | **Rejected.** Both are caught, and only seeds show that the simulator reaches them. They stay, and have scripts too |
| `6699f0d` restates the planted bug of a retry that stores its tag under a collected tombstone | its check moved into a shared function | Read afterwards. The budget is the same, but the bug now disables that function for every caller, so a seed may catch it by another path |
| `262be1a` renames helpers across the fault tests | refactoring | Compared word by word afterwards: only names changed, and no number or condition |
| `398cd5c`: `checkMirrors` gives each reader its own driver, and repeats a read until it is answered | it shared a stateful driver between goroutines, and took a timed-out read for absence | Stricter: an object that stays unreadable now fails the test, and the comparison is unchanged |
| The hour of random deaths is run with more seeds, on a build with changes to placement | one hour had lost a majority to three deaths in 0.5 s | Accepted before any run. The seeds and the build are named first, any loss in any run is a miss, no run is repeated, and the first loss stays on record |
| `9d89af0`: the forged and parked writes of `test/outside` name their connection | a server now refuses an attempt that doesn't, so they would have tested nothing | Stricter: the test now also fails if no forged write was applied |
| The script in which a retry takes no new tag while two of five members are silent is replaced by scripts with a reader | a read with five copies now needs three witnesses, so a new tag is safe | As strict. The old script asserted a means, and the new ones assert one version for each write. The ban remains where a majority could have seen the guess, and all five planted bugs on those lines are caught |
| `TestRemote -wrong-clocks` makes updates too | it left them out | Stricter. In that mode alone an object may expire at any time, as the promise allows |
| `./test.sh` with no argument leaves out the planted bugs, the overload test, two tests of routing and four slow tests with no faults | it took 19 minutes on two cores | Accepted. **The default form is weaker**, and names what it leaves out. None of those tests was failing, and CI still runs them all |
| Simulator: a copy may go back from a version that the simulator has damaged, and may store a tag without its value | a lone damaged write can now be retracted | As strict. Each exception has a check of its own, the checks of durability and of histories are unchanged, and every other write to a disk is now checked for going back |
| Simulator: no lone write is damaged while another disk can't read that object | three copies with two such values can't show that neither was acknowledged, so a demand for progress failed | **Rejected.** It would have removed the safety checks from two retractions of one object. In the accepted form the fault stays, and only such an object is overwritten before the last reads. That write must succeed |
| `TestRoutingGoesAroundAHolderThatTheMapStillNames` loses its case of a slow holder | [ejection has gone](less-code.md) | Checked before the commit. The case asserted only that feature, no promise rests on it, and the other four are unchanged |

Three changes came with [retries](retrying-writes.md), and each was checked before it was committed. The forgers of `TestForgedRetriesHurtNobodyElse` name their connection, or they would all be refused at the door; the test now also fails if no forged write is applied.
`TestARetryTakesNoNewTagWhileTwoMembersAreMissing` asserted a limit that has been lifted. Scripts with a real reader replace it, and catch the same planted bug.
Tombstones now last 12 s, which would have taken their GC out of the short runs on real clusters. Their servers therefore get `--eager-tombstone-gc`, and collect as they did.
| `1bf6edf`: the tests' servers drop tombstones at once, through a hook | servers now keep them for 12 s, so short runs would no longer have reached a tombstone GC | As strict: the runs are as harsh as before. `test/outside -shipped-gc` runs without the hook |
| `fd911b7` restates a script of a fill whose source fails; `d8f3a0d`, `f522aeb` and `25f594b` keep planted bugs' texts in step | the trigger is now silence, where it was suspicion | Read afterwards. The same limits and assertions |
| `5bbb5b6` removes two outside tests, a fault of the simulator, a scene and several unit tests | a mistake: it was made from an older tree | **Not reviewed, and undone.** `4c9ed2d` restores all of it unchanged |
| `bfc34b5` and `7988cca` add two faults to the simulator | two planted bugs were no longer caught, or barely | Read afterwards. Only additions, and the bugs and their budget are unchanged |
| `TestADiskNeverVotesWithWhatItHasForgotten/tables_flipped` accepts a server that keeps its id and gives up some votes; the simulator counts what a disk had before its amnesia | that is a new correct outcome | Checked before the commit. The first form was **refused**, as it didn't ask that server for the objects again. The second does, and is as strict. The usual seeds are unaffected |
| `TestABrokenTableCostsTheShardsThatItChanged` flips a data block beside the footer | a footer alone now costs nothing | Checked before the commit. The same assertion, and the old harm has a stricter test |
| `TestAnAttemptGivesUpAnOfferThatWasPassedToAnotherMember`: the first hop suspects the expected member, where it only preferred another | a preference no longer causes a detour | Checked before its commit. The same steps and assertion, and it still fails if detours aren't watched. The old set-up is in a new test, which demands success |

Three changes came with [the order of a client's calls](order-of-calls.md), and each was checked before it reached the main branch. `test/faults` dials `Unordered` clients, so its load is what it was.
`TestReplacementWithNoticeFailsNothing` counts applied writes, so it now makes none that can be merged; a first form, with every client unordered, was **refused**.
A TypeScript test that read the name of its own stuck put reads another name.
| The simulator's idle check lets a round of tombstone GC at its deadline finish, and has separate limits for objects and for the rest | seeds 53072912 and 53953149 failed with nothing wrong | Checked before the commit. The first form was **refused**, since a GC that kept dropping one tombstone could have put the deadline off for ever. The planted leak is still caught by the first seed |
| `TestRecovery` makes no racing writes between the loss and the recovery | such a write is rightly newer than the best that survived | Checked before the commit. No assertion changes |
| The simulator waits for a sync that the storm has slowed before it requires writes to succeed | with two of five members down and a third stalled, no majority is healthy | Checked before the commit. It showed a weakness that remains: in that state, with clocks an hour apart, a write can end unknown |
| `TestChurn` excuses no unknown write any more | votes now outlive a restart | Stricter |
| The store's fault tests follow it from Pebble to one log | they named files that are gone | Checked before the commit. A helper that could have flipped no bit must now fail if so |
| The growth test compares means and not peaks; an update's date may follow a stored tag | two false alarms of checks that were an hour old | Checked before the commit. Both still find their defects in `417efe0` |
| After a record is lost on every disk, the simulator writes its object before it requires listings, and allows 30 s for each handover that waited for the value | `promises.md` promises no more | Checked before the commit. A flat limit of three minutes was **refused** |
| `TestADeathFailsNoOperation`: the Redis driver may dial for as long as its call may take | it gave up after 1 s, and the call still counted as having had 10 s | Checked before the commit. The rule, the deadline and the load are unchanged |
| The idle check waits two more minutes, once, for a round of tombstone GC with tiny pages, or for background work at 200 bytes a second | seeds 65510196 and 65699700 of `5b8e4a2` went quiet later by themselves | Checked before the commit. The first form was **refused**, as it also excused seeds with ordinary limits |
| The check that no copy stores a value after dropping its tombstone leaves out orphans. A new check lets only a recovery give an orphan a vote, and an orphan may drop only what a collected tombstone deleted | seed 68510170 of `d4f4a39` blamed an empty orphan for what an earlier copy on its server had known | Checked before the commit, and tightened in three places |
| `b670d69`: the generator of `test/faults` yields after every 32 operations | in an overload it starved its own clients' readers | **Read only afterwards.** The test at three times capacity is as strict. The test of hiccups was slightly weaker, since nothing checked how much it offered. It now fails under 95% |
| `27e62ae` splits that generator into lanes; `f07c624` has four waits ask for `Joined` and not `Ready`; `500883b` counts refusals for lack of memory too | one goroutine could not offer the load; `/readyz` has a new condition; there is a new kind of refusal | Read afterwards. The schedule is the same, and `Joined` is what `Ready` was |
| `afba354`: the overload tests allow 1.5 GB and not 2; `817492e`: the upgrade test starts from `6b596a3` | the value cache and the support for earlier builds are gone | Read afterwards. The first is stricter. The second shows little until the formats have aged |
| The simulator would rewrite an object whose lone damaged write had outlasted a handover's wait, before it requires reads | seed 70979879 fails that way | **Refused.** The write was never acknowledged, so the read should succeed. The system [was fixed](bugs/earlier.md#a-lone-damaged-write-outlasted-a-handovers-wait) |
| `0930563` rewrites the expected trace of the `handover` scenario | a handover sends fewer messages | **Read only afterwards.** As strict: the trace is still compared exactly, and its commands are unchanged. It loses nine repeated notices and nine confirmations that nobody had asked for. The leaver still drops its copy only after all three members have confirmed. Four comparisons of copies now show, as they carry the view |
| `awaitWhole` in `test/faults` also waits until the views name the victim in every shard | it could end while half the shards still named a wiped server, and the test then killed a second member | Checked before the commit. No limit, load or assertion changes |
| The search of `test/outside` leaves out a read of absence that encloses another | with C# watchers too, a history was too tangled to decide in 20 s | Checked before the commit, by someone else. The outer read can take effect beside the inner one. Old and new agree on 200,000 random histories, 60,283 of them wrong |
| The benchmark's generator reuses its values, and asks a client for its server directly | its own collections made operations late | Checked before the commit. Every value is checked as before, and one that is reused too early fails its checksum |
| A TypeScript test of merged writes requires the latest of their deadlines, where it forbade merging across deadlines | that rule is gone | Read afterwards. It now tests the promise itself |
| `TestOwnership` waits until the paused client has stopped | the signal takes a moment, and in it the owner could still write, as she may | Checked before the commit. The assertions are unchanged |
| The full disk of `TestABadDiskStopsItsServerAndAcknowledgesNothing` admits `ErrFull` | the server may see that the disk is full before a write fails, and that answer is promised | Checked before the commit. Only in that subtest, and the refused write must never be seen |
| A server inside the test process waits for its port, and a leaver is paused while its disk is destroyed | [a child may hold the old listener](ci.md#address-already-in-use); the leaver moved its files before the test had cut them all | Checked before the commits. No assertion changes |
| `TestStuckClientsHurtNobodyElse` of the native frontend adds clients until the budget is under strain | on slow cores the first were cut off before the last had connected | Checked before the commit. The same threshold, and never fewer clients |
| `8b4ca95` has the outside check of order and ownership use all three clients; `383ce79` runs the test of two deaths again with clocks an hour apart | more cases | **Read only afterwards.** The assertions are the same. With all three clients, Go makes a third of that test's calls, where it made all |
| `TestAStandInRemembersThatItsCopyIsIncomplete` reads from the log whether the server died as a stand-in, and sets up a new cluster if it didn't | [it sometimes tested a server that had never stood in](bugs/ci-stand-in-never-stood-in.md) | Checked by someone else, and accepted. No pass is possible without a run that makes the old assertion. It is looser in one way: two clusters of three may now pass the neighbour over, which is legal |
| In the simulator, half of the offers that are lost at random now reach a server with no room, which declines them | [that path was never simulated](bugs/overload-leaves-unknown.md) | Checked by someone else, and accepted. No check changes. Targeted losses and cuts stay silent |
| `TestTheLossOfTheOnlyPeerIsPassedOn` also forbids a dormant loss | [every loss is now passed on](bugs/known-sleepers-unfound.md), so the old assertion alone would always pass | Checked by someone else. As strict |
| `forget` in `test/faults` opens the store with its witness | a start that the witness hasn't seen is a rollback to it, and the server would wait for the member that these tests keep down. No assertion changes | Checked afterwards, by someone else. The same assertions. Those tests now cover damage without a reboot, and `TestAmnesiaAfterAPowerCutWaitsForAnOperator` covers it with one |
| The simulator has reboots and disks that go back, with [nine exemptions](old-disks.md#the-simulator), and a start counts as a commit | a disk that has gone back may now vote, once it has caught up. After a reboot a majority is no longer enough, so an operator may excuse a server that is only kept down | Checked afterwards, by someone else. One more exemption was **refused** and removed, and four were narrowed, which found a bug. The storm's operator still runs no salvage. A second reviewer read the later ones. A flat 20 minutes for every catch-up was **refused**, and now applies only while one waits for a member that is down. The others are justified, but **could be narrower**: keep some reboots in seeds with lone damage; look at the members' disks before a record counts as lost; excuse only the waiter that the plan picks; and compare views in `checkCaughtUp` |
| `eb46d02d`: `TestAWriteThatCannotBeHonouredChangesNothing` no longer requires 400 for a DELETE with a body | that refusal was new, and [the body is now ignored](refusing.md) | Checked afterwards, by someone else. Justified, but **weaker**, as nothing tested the new behaviour. `TestTheBodyOfADeleteIsIgnored` now does |
| `8d96afe7`: `FuzzInline` no longer compares with redcon | redcon's escapes were the bug | Checked afterwards, by someone else. Justified, but **narrower**: an arbitrary line must only not panic. The round trip had one double-quoted word, and now has bare and single-quoted ones too |
| `ce6c3d7d`: the `ghost` in the tests of tombstone GC has an update's version | a plain write is now also kept out in another way, so it no longer tested the fence | **Read only afterwards,** by someone else. No assertion changes. These tests no longer try a plain write |
| `TestAWriteOnlyTokenLearnsNothingOfTheOldValue` requires 204 and no `ETag` | it also passed if the put was refused, or gave the count away in another form | Asked for by a reviewer. Stricter |
| `7ef07ddf` replaces `TestARefusedBurstLeavesItsNameUsableInTypeScript` with a unit test in `rules.test.js` | it shows the same wedge without a server | Checked afterwards, by someone else. Acceptable, but narrower: it fails on the old code with the same `RangeError`, but uses no real server, and has no time limit of its own for the freeze of 45 s |
| `6bc1a046`, `dec95335` and `11d415da` move rows of `mutations_test.go` with the code | the clients changed | Checked afterwards, by someone else. As strict: no row is dropped or emptied |

## An id that nobody remembers is not cleared for wiping

`TestWipe`, in `internal/ops/operate`, required that an id which the cluster had never heard of could be wiped. That was [the bug](bugs/ops-wipe-unknown-id.md).
In each of its cases of a server that is gone, a running server now remembers the id, so each still turns on the objection that it names. The old case is kept, and must be refused.

## Two clocks that disagree may refuse to date anything

The first tests of [a slow clock after a power cut](bugs/clock-one-slow-expires-early.md) and of [one that turned the clock back](bugs/clock-one-slow-turns-clock-back.md) required calls to succeed while only a right clock and a slow one were up.
[No date is safe then](clocks.md#what-no-rule-can-do). Their successors require a refusal, and right answers once the third server is up or the clock is set right.

## A read error stops the store again

[Part of a fix was undone](bugs/passing-eio-drain-loses-data.md), and its tests follow. `TestABadSectorCostsNoVote` is now two tests with the same body, and the one for a value is an expected failure again.
`TestAPageThatCannotBeReadForAWhileLosesNothing` lets the cleaner stop the store with `ErrFailing`. It still requires the same starts, and every value afterwards.
Checked afterwards, by someone else. The second is looser, as it must be once the error stops the store, and `TestAReadErrorIsNotTakenForDamage` now requires that it does.

## The simulated clocks save their time as a server does

In `internal/mesh/clocksim_test.go`, a server now saves through the production rule and gets its lag back at a start. Read afterwards by someone else: no assertion changes.

## An add may wait for the member that has its client's lost put

*Checked by someone else: stricter on the answer, and looser on availability. It isn't proven that no design with quorums alone is safe. The test now needs `-full`.*

`TestALongLostPutUndoesNoLaterAdd` required the add to succeed while the put's only holder was cut off. [No safe way to that was found](bugs/client-lost-put-undoes-update.md).
The add may now be unavailable until the holder is back, and must then succeed. Whatever total it gives must last, where only a total of 1 was checked before.
An add whose unknown put has been overwritten must still succeed during the cut. The test now skips without `-full`.

## The oracle counts three quorums itself

*Checked by someone else: it only adds checks.*

Three checks were added in `internal/lab/sim/quorums.go`, and none was changed: an offer is accepted only with a quorum's votes, a successor is proposed only with a majority's promises, and a restarted copy votes only once a quorum has checked its disk.
They make [three planted bugs](simulator.md) common. The test that replayed two failing seeds was removed, as [they no longer replay](bugs/two-seeds-fail.md).

## An old disk that a peer will refuse counts as lost in the shards that it joins

*Checked by someone else: it hides no loss. Of 4,249 seeds with old disks it would have changed only 2724, which failed for lack of progress. It does take that outage out of the simulation.*

The simulator makes a disk go back only if its shards could lose it, since a peer that remembers it further on has it [set aside](../docs/conditions.md#disks). It didn't ask the same of shards that the disk joined later.
In one seed such a disk caught up, joined a shard that had a dead member, and only then met a peer that refused it. That is two losses of three, after which the seed required progress, which is not promised.
Now that refusal comes as the disk consents, but only if there is such a peer and the proposed members couldn't spare it (`refuseInTime`). Twins were treated so already. No check changes.
## An add that meets no expiry is no longer refused in doubt

*Checked by someone else, who found the first form a little weaker. `d74edc40` makes the repairs that they asked for.*

`TestTwoClocksThatDisagreeAtAColdStartDateNothing` and `TestAnEarlierSavedTimeTurnsNoClockBack` each required that an add to an object with no time to live be refused while the time is in doubt.
That refusal was [a bug](bugs/clock-doubt-stops-healthy-shards.md). They now require that such an add succeeds, and the second that its total is right. In its place they require the refusal of an add to an object that has
a time to live, of `EXPIRE`, and of a lock.

A review found that an add of 0 can't show that it was lost or repeated, and that nothing checked the refused calls afterwards. So each test now adds 1 in doubt, after at most 10 s, and expects later totals one higher.
Once the time is confirmed, the refused lock and put must be absent, and the refused `EXPIRE` must have given no time to live.

A second review found that the first test's check of absence couldn't fail. Its lock and put had 10 s to live, and its outage is 12 s, so either would have expired even if it had been stored.
Both now have an hour. Nothing else changes. *Checked by someone else (`68709081`): stricter.*

In `internal/mesh/clocksim_test.go`, a server also saves its [line of time](clocks.md#lines-of-time). No assertion or limit changes.

## A server that is about to be refused is not healthy

*Checked by someone else: as strict in what it asserts, with two small losses of coverage.*

After a storm, the simulator requires calls to succeed at any ready server. It now first has each disk that went back meet every running server, since [a refusal stops its server](bugs/seed-calls-a-doomed-server.md).
That is done only where the shards keep their majorities without those disks. Every call must still succeed.

## A scan must list durably

The simulator's check of what a scan leaves out now also applies to what it lists. It is only stricter. *Checked by someone else (`2e8a774d`): the condition for a name that is left out is the same.*

## One commit no longer makes a large segment

*Checked by someone else: as strict, or stricter.*

[A commit now spans segments](bugs/store-large-segment-stays-full.md). `TestTheCleanerWaitsForRoomToEmptyALargeSegment` and `TestGarbageThatIsOutOfReachCausesNoRewriting` need a large one,
so they make it with a larger segment size, and reopen the store. Their assertions are the same.

`TestASetAsideDiskStopsNoWrites` is no longer an expected failure. It ends its wait of 75 s early once the new server has every copy, and now also requires that it has.

## A backlog is played against scripted servers

`TestAFrozenServerFailsNoCallOfABusyClient` was an expected failure, and needed 5,000 calls a second from each client in turn, on cores of its own. The rule that replaces it freezes a scripted server under 1,500 calls.
The next one refuses whatever is beyond the real limit, and no call may fail.
Its first form silenced the next server too for a moment, and counted its requests across connections. It failed once under load. It now does neither, and the clients count their 5 s from finding the next server.
A review found the rule narrower, as it has no writes and no server that is found late. So the old test is back with a plain assertion, beside one with a late server. Both run only with `-backlog`, and not in CI.

*Checked by someone else: as strict.* The old test's rate, times, cluster and condition are unchanged, and its failure now counts, where it was expected. Both tests passed in all three languages, in one run on three cores.
But CI no longer runs the old one at all, so nothing there covers a backlog of writes, or C# with a late server. The flag stays, since 5,000 calls a second on shared cores would fail by chance.

The scripted server of `pairs_test.go` now answers [a slow listing's probe](bugs/lister-stays-at-cut-off-server.md) by itself, rather than take it for the next call's request. No assertion changes.

## Exemptions that were narrowed again

[Each is listed with its outcome](given-up.md#tests). *Checked by someone else, who read `f154bdc4` and `d38b49a0`: stricter, but for the one trade in [the notes below](#notes-of-a-later-review).*
The rows that keep an exemption change no test. The two that add a test or a flag were not read.

## A planted bug has a scene of its own

"A clock in doubt updates an object that has an expiry" was left to 1,000 random seeds, and a change of the core reshuffled them so that none caught it.
`TestDoubtThatLastsStopsAnUpdateAtACopyThatLacksTheExpiry` now must. The seeds still run.

*Checked by someone else (`82e833cd`): the same bug must still be caught, and no check of the system changes. It is looser in one way: nothing now shows that random seeds reach this bug.* To require that again would fail CI by chance.

## A recovery may find more of a torn commit than a start does

`TestALargeCommitIsAtomic` required a recovery to find just the objects that a start finds. That was wrong, and failed 33 of 200 runs: a start drops a torn commit, and a recovery takes its sound values.
Its first replacement asked only for no fewer, and so passed even if a recovery took torn values. It now also requires none, all, or all but the last, and that each can be read.
It makes 30 cuts before each write, not one. Without the checksum of a value in its frame's own segment, it fails 20 of 20 runs. What a start must find is unchanged.

*Checked by someone else (`9bc0e244`): it only adds cuts and assertions, and passed 20 runs of 20.* Unlike the first form, it lets a recovery find a commit that a start drops, which is right, as every value that it finds must be sound.

## A lower limit for changes of expiry

With its bug put back, `TestChangesOfExpiryCannotExhaustMemory` reached 2 GiB only 3 s before the attack's end, so a slower machine might have missed it. The limit is now 1 GiB, which is only stricter. A sound server peaked at 425 MB.

*Checked by someone else (`6c19d3dd`): stricter. Only the limit changes, and the attack is the same.*

## A fence's test uses a real orphan

`TestAFenceIsNeverPairedWithAPartialSourcesCollection` had no orphan, so its check of the fence was empty. It is only stricter. *Checked by someone else: it now sets up the orphan, and compares the fence exactly.*

## Notes of a later review

`d38b49a0` is stricter. So is `f154bdc4`, but for one trade: in the quarter of its seeds that now have reboots, a lone damaged write may be overwritten where it had to be retracted.
`d74edc40` is stricter, but its check that the refused lock and session are absent can hardly fail, as their 10 s are over by then.

## Three mistakes of the simulator

The check of a write that succeeds without a version [now counts what a disk had before it went back](bugs/three-seeds-fail.md) for objects that get updates, as it did for plain ones.
An old disk's damage [is scrubbed again](bugs/seed-never-scrubs-old-disk.md), and `lostOpenProposal` [passes over a server with no shards](bugs/seed-asks-joining-server.md).
`checks_test.go` has a scene for each, in place of the test that replayed the three seeds. No limit changes.

## An old disk may forget an install that no other member knew

`checkCaughtUp` required a disk that had gone back to know its old configuration before it voted, even if [no other member had synced it](bugs/old-disk-forgets-promise-after-install.md).
In that case alone it may now vote in the joint view before, if it had accepted nothing, and has promised a higher ballot than it ever did. The other members count unless their disks have gone back or been lost too.
## A watch's event may wait for a place

`TestAWatchOfAPlaceDoesNotKeepItFromItsClient` was expected to fail, and [no safe client could pass it](bugs/client-watch-starves-place.md). "a watch doesn't keep a place from its client" in `TestRules` replaces it.
Its server waits 200 ms for each later event to be shown, where it waited for ever. It has the same limit of twenty states, and now also checks the state, and that the watch goes on.
"a write waits for a place only once" is unchanged, but its events now wait too, so its mutation has moved to "a held write has a limit of its own".
## A disk without checkpoints says so

`TestAMergeDropsAnObjectThatAnUpdateHadJustDeleted` describes a disk that has lost its checkpoints, but its page was that of a sound disk, on which the object is live. The page now says that the disk has gaps, as a real one does.
The test also requires that the value is saved and the operator told, and has one more route. `TestARecoveryNamesWhatIsInDoubt` does the same with real disks.

## A tombstone need only leave the floor behind

`TestFailingConditionsDoNotKeepATombstone` required a tombstone that is in use to vanish within two minutes, with no restore. What a restore needs is that none stays under its floor.
The test now raises the floor as a restore does, and requires that within 28 s, at three paces of updates and of reads. It also requires that no call fails, and that a create is then above the floor.
The rewrite dropped the old test's last check, that the tombstone goes within two minutes once the conditions stop. `TestATombstoneGoesOnceConditionsStopFailing` has it again, unchanged.
## The test of one shard out of reach now shows its cause

`TestOneShardOutOfReachStopsNoOtherDrain` lost the cut's messages, but left the links across it open for 90 s. The real mesh gives a link up within seconds of its last answer, which is how a server finds that it is stranded.
So no server ever was, and the test failed for a reason that real servers don't have. The links across the cut are now closed, and the test also requires that some server is stranded. Its cut, times and assertion are as before, and it still failed before [the fix](bugs/one-shard-strands-every-server.md).

## Fewer old disks are refused in time

A disk is [no longer refused](bugs/caught-up-disk-refused-late.md) for a mark from before its catch-up. So `refuseInTime` no longer takes such a disk away either, and it goes on to vote and be checked. No check changes.

## A version may leap over a lost proposal

`checkCounters` takes a version's base to be the tag just before it. [A write-off](bugs/lost-open-record-stops-listings.md) leaps, so for a counter whose proposal has been damaged, a tag just above a multiple of `LossLeap` has its base looked up.
The search stops at the highest version that a client has seen, so a leap that passes over one still fails. The step is then checked like any other.
## A paused owner must answer

`TestOwnership` let the late write pass if it was never answered. It is only stricter, and after a failure it logs the state and the stacks of the paused client.

## A disk that goes back may forget its consent

`checkDrop` forbade a server to drop a copy while its proposal to join might be chosen, even if [its disk had since gone back to before that consent](bugs/old-disk-forgets-its-consent.md).
Such a disk is now excused from that one proposal. It counts as lost already, and is replaced if the proposal is chosen.

**Reviewed: right, and otherwise as strict.** No disk can honour a consent that it doesn't have. The excuse needs a consent on the lost disk and none on the snapshot, and ends if the server is put forward again.
A drop that a chosen configuration may need still fails.

## A stale disk that has caught up may be admitted

Since peers forgive a rollback from which a disk has caught up (`Ledger.Forgive`), three seeds in 20,000 failed the check that no peer admits a stale disk which it saw further on: 1400212045, 1400214042 and 1400216184 at `e948d530`.
The check now passes over a stale server that has no witness, and has caught up in its present start, if the peer's mark is from an earlier start. A stale server that votes still fails the run.

**Reviewed: too loose, and narrowed.** The old check was right for a peer with a seat, since [forgiving there was unsafe](bugs/member-forgives-twin.md). The check now passes over such a server only if the peer is in no view.
For the same reason `refuseInTime` is again as it was before any disk was forgiven. The three seeds pass.

**That narrowing (`4e4834c2`) was reviewed too: right, with two gaps.** The check is stricter than the one that it replaces. Its exemption is a little wider than the rule, which also forbids forgiving by a peer that has a copy but is in no view.
And `refuseInTime` again takes away disks that a peer with no seat would forgive. It checks no less than before any disk was forgiven, but it keeps seeds from [the late refusal](bugs/caught-up-disk-refused-late.md), which only a scene shows.

## A catch-up waits for its own disk again

The fix that `TestRefusalsOnTwoDisksStopNoCatchUp` and `TestOneVersionRefusedOnTwoDisksStopsNoCatchUp` showed [lost data](bugs/catch-up-drops-refused-value.md), and is undone.
Both are now expected to fail, at the same limit of one minute. Where the first has to wait, it requires that every server catches up once the errors pass.

**Reviewed: weaker only by the bug.** The limit and the condition are those of `awaitCatchUps`. The second test keeps all its other assertions. The first skips its later ones in a case where the bug shows,
and `TestAnOlderVersionOutlastsARefusalInACatchUp` covers the saved value. Neither runs outside `./test.sh open` and the full CI now.

## Every copy of an old disk is checked when it has caught up

`checkCaughtUp` ran only when a copy sent a vote before its whole disk was proven, so it hardly ever saw the last shard to catch up. It now also runs for every shard at that moment.
It covers counters too, and fails a copy that has a value whose tombstone has been collected. A stale server is left out of the new call: its witness is made up, and any vote of its own fails the run.
This is only stricter. `TestAnOldDiskMayForgetAnInstallThatNoOtherMemberKnew` now fails without its exemption, and without its fix.

**Reviewed: only stricter.** The earlier call and its conditions are unchanged, and the exemption for a stale server applies to the new call alone.

## A call that can't wait for a `GetMany` is the one that fails

`528361f6` reverses what one rule of `TestRules` expects, an hour after `366dab73` had added it: the impatient later call fails, and the `GetMany` doesn't. The first form failed `TestUpgrade`.

## A planted bug is left to scenes

`13de4684` moved "one catch-up excuses every later rollback" from the bugs that random seeds must catch to `TestForgivingBugsAreCaught`.

**Reviewed: the same bug must still be caught, but by less.** The mutation is unchanged, CI runs the new test with `-full`, and a build that fails doesn't count as a catch.
`TestARelayRefusesADiskThatGoesBackAfterItsCatchUp` asserts just what the mutation breaks. Nothing shows any longer that random seeds would find it.

## Two mutations follow their source

`f7c62a19` changed the line that "an absence without a version orders no event" removes, in Go and TypeScript.

**Reviewed: as strict.** Each still removes the whole assignment and nothing else, and the same rule must catch it. Go's replacement only keeps an import in use.

## Calls may fail in the outside check's `lag` plan

Since `c61ce08f`, the check that no call fails with one server at fault passes over a plan that names `lag`.

**Reviewed: right, and no earlier run is affected.** That fault slows a majority's disks, and no seed's plan has it. Deadlines and answers are still checked in such a run, but nothing there limits how many calls fail.

## Upgrades beside a dead member have the operator's word

An upgraded disk [is no longer trusted](bugs/upgrade-trusts-slightly-old-disk.md) without `--upgrade-trusts-disk`. `TestAnUpgradedServerServesBesideADeadOne` and the storm of `TestUpgrade` require such a disk to vote beside a dead member,
which no safe rule can allow unaided: the older build's vote file notes no updates, so it can't tell such a disk from one that has lost some. Both now give the flag.
So does `TestAnUpgradeDoesNotProveAnOldDisk`, which would otherwise pass without the check that it is for.

With the flag, a server does just what it did before. No assertion, limit, fault or seed has changed. The rolling upgrade that ends `TestUpgrade` has no flag, so it must now fail no call though each server catches up.

**Reviewed: no assertion is weaker.** But all of `TestUpgrade`'s faults now meet servers with the flag, and none without. `TestAnUpgradeDoesNotProveADiskOfAMomentBefore`, no longer an expected failure, runs with `-full`, as in CI.

## A planted bug of the clock follows its source

"Servers that a recovery gave up begin the newest line of time" now changes `beginEra`, [to which the line has moved](bugs/earlier-recovery-takes-clock-forward.md). It still leaves the number as it was.
The tests that may catch the clock's planted bugs now include those with `Recovery` in their names, for three new ones.

**Reviewed by someone who didn't write it: as strict.** The planted bug still takes away just the step of the number, and is still caught. The wider pattern only adds tests that may catch a bug, and each must still be caught. No other existing test changed.

## The test of a recovery whose server stops is no longer expected to fail

`TestARecoveryWhoseServerStopsAtOnceTakesNoClockForward` [now passes](bugs/recovery-era-dies-with-its-server.md). Its heir gets the reading that links now send ahead of the views, and the server that runs the recovery has those views itself, as a real one does.
It runs on every seed, also with survivors that have the time, and allows a gain of 0.1 s where it allowed 1 s.

**Reviewed by someone who didn't write it: as strict.** Seed 1 has the old scene's servers and history, the limit is tighter, and every running server must now end up confirmed. If `hearEra` does nothing, all six odd seeds fail, with a gain of 59.7 s.
The even seeds, whose survivors have the time, pass even then, so they show nothing about the fix. The test hands the reading over and saves it itself, so the link is checked only by `TestAnEraArrivesBeforeTheDataThatFollowsIt`, and the order of the two saves by nothing.

## The stage of the tests of `rescue` has two more methods

`PageTimes` and `Leaving`, which a merge now calls. No assertion has changed.
The planted bug "a stalled salvage keeps its target" is spelt differently, so that it still builds.

## A salvage takes tags alone

One test in `reconfig/unreadable_test.go` calls `keepUnread` by its new name, since [a salvage uses it too](bugs/bad-sector-stops-rescue.md). No assertion has changed.
## A planted bug of the handoff follows its source

"A survivor leaves before its copy has arrived" matches the [new text of `handedOn`](bugs/updates-restart-handoff.md). It plants the same mistake.

## Who checked the changes since `203ea8e5`

Testers who hadn't written them read all those above from "Three mistakes of the simulator" on, up to `f7c62a19`. They found that one assertion had been dropped (restored in `c05cc49c`),
and that the scene for a forgotten install tested nothing. The check of a write-off would accept a needless one after damage on a single disk, and has not been tightened.
Someone else who had written none of them then read `6836fe47`, `4e4834c2`, `f4d19a6f` and the three changes just above. Those verdicts are from reading alone.

## A merge may leave markers

`TestAMergeEndsWithEveryProposal` counted all names, which now include [a marker](bugs/recover-restart-doubts-large-updates.md). It checks each proposal's tag too.

**Reviewed: stricter on tags, but it took any number of tombstones.** It now requires exactly one. Of a marker's name, the tests check only that it depends on the source's disk.
## Versions that are saved under `lost+found/`

`490f0d61` made ordinary failures of the expected ones in `TestRefusalsOnTwoDisksStopNoCatchUp` and `TestOneVersionRefusedOnTwoDisksStopsNoCatchUp`. The first no longer ends the errors and waits again after it has failed.
The simulator's disk learnt to refuse a saved version, and reports a refusal in the shard of the load. Read afterwards by someone who didn't write it: stricter, with no limit, fault or seed changed.

A saved version's name [now has its tag in it](bugs/deleted-saved-name-hides-next.md). `TestRefusalsOnTwoDisksStopNoCatchUp`, `TestAnOlderVersionOutlastsARefusalInACatchUp`, `TestAVersionThatWasSavedUnreadIsKept`
and `TestAnUnreadableVersionDisplacesTheAcknowledgedOneToLostAndFound` looked under `lost+found/k0.0`. They now look for the same tag under `lost+found/k0.`, and assert the same of it.

`TestEnvelopesSurviveTheWire` has one more sample, for [the expiry of a tag alone](bugs/tag-alone-never-expires.md).

A tester who had written none of `490f0d61`, `ee2cc188` and `5d8d3e9a` read their changes to existing tests, and found them as strict, with no limit, fault or seed changed.
The four tests that look for a saved version all fail if nothing is saved. The last of them now checks the tag as well as the bytes.

That tester added a sample to `TestEnvelopesSurviveTheWire`, for [the same in a `Page`](bugs/rescued-tag-never-expires.md), and mended the simulator, which failed seed 1740014525 without cause.
An orphan stored a version, was dropped, and began again with that version's tag alone, all before its disk had synced. The oracle's `latest` counted the unsynced write but not the unsynced drop, so it
took the tag for one that the copy had already. It now counts both. No check was removed. Nobody else has read this change yet.
`TestAStandInThatWasNeverChosenKeepsTheLastCopy` is [no longer expected to fail](bugs/consent-refuses-last-copy.md). It no longer adds a server before the leaver is killed, so the recovery has only the stand-in's copy.
A tester who didn't write that change (`8b2d6f5e`) found it as strict, with no limit, fault or seed changed. The check that it removed is made by `requireOutlived` after the same 30 s, when only the stand-in's disk is left.
Without the pull it fails, and with the pull the old test passes too, unmarked. It no longer shows that a later server takes an orphan beside a stand-in that has consented.

## The full member misses more

`TestAFullServerThatIsBehindReadsBesideADeadOne` had stopped showing [its open bug](bugs/full-and-behind-beside-dead-member.md), in six runs of six. The one byte that the member had missed probably reached it before it counted as full.
It now misses 16 MiB, all of which must be read within the same 8 s, and the bug showed in three runs of three.

## A review of four changes, by a tester who wrote none of them

- **`030ba227`, the oracle's `latest`: as strict.** It now gives what the disk will hold once all is synced. A tag alone is allowed only after a drop of its own shard, and a stand-in can no longer call itself complete on the strength of a dropped value. `checkRetraction` still excuses any unsynced drop, which it should no longer need to. From reading alone.
- **`c8d87eb0`, `TestARecoveryKeepsALeaversLinkToItself`: stricter, but of another order of events.** It counts every server that asks for a page, and no longer the orphans at the end. The recovery now comes first. With the planted bug "a handoff goes to another server while a recovery reads its copy", the new scene fails and the old one passes. The old one, with the handoff first, also passes without it. That order is left to `TestARecoveryWaitsOnlyForAHandoffsFirstAttempt`.
- **`ab737517`, the full member: as strict.** The workload is larger, the 8 s are the same, and every value is compared. Only an unavailable read is expected, though the names after it go unread. From reading alone.
- **`63a3574a`, the witness: as strict.** `vouchedWitness` also leaves a vote file, as a real server does, so `TestNoOtherServerRemovesAWitness` picks the witness out from among the files. No assertion has changed. From reading alone.

## Virtual time has one processor under the race detector

The fourteen uses of `synctest.Test` now call `bubble.Test`, because [the detector crashed](bugs/ci-race-detector-crashes.md). No assertion, limit or workload has changed.

Reviewed by a tester who didn't write it, from reading alone: **as strict in what it asserts, and a little weaker in what it explores.** Only the call and the imports have changed, and without the race detector `bubble.Test` is `synctest.Test`.
With it, goroutines no longer run side by side, so fewer orders are tried. The detector goes by synchronisation and not by overlap, so it still reports races in the orders that do run.

## A lost consent stays lost when another server finishes its proposal

Seed 1760039466 failed at `87c5a804`: "s5 drops shard 0 while a proposal that names it may still be chosen". s5 had proposed to join again, s1 had accepted, and s5's disk then went back to its earlier copy.
The oracle [already excused such a disk](bugs/old-disk-forgets-its-consent.md), but only until the next `Accept`. When s1 took the proposal up, the oracle held s5 to it again.

The oracle was wrong. s5 has no record of the consent, and no rule could make it keep a copy for one. Nor would that copy be of use: it is the earlier one, which may have missed deletes.
If the proposal is chosen, s5 finds that it has no copy, and is replaced. The simulator lets a disk go back only if every proposal can spare it.

The oracle now remembers the lost consent (`lostConsents`). It excuses an `Accept` only if that has the same epoch and members, comes from another server, and the disk has not consented since.
`TestADiskMayDropItsCopyWhileAnotherFinishesAProposalThatItHasForgotten` plays the case, fails with the old oracle, and goes on until the proposal is chosen and the disk replaced.
It also requires that the check still fails for a disk that has its consent, for its own `Accept`, for other members, and after a new consent. No seed, limit or workload has changed.

Reviewed by a tester who didn't write it: **the oracle was wrong, and the new one is as strict, but for one corner.** The old one asked a disk to honour a consent that was no longer on it, and only if another server happened to send an `Accept` later.
The excuse begins only when a disk goes back, and `canLose` has then counted that disk as lost to the proposal. The seed and the new test fail with the excuse taken out, and pass with it.
Three planted bugs about consent are still caught: a newcomer that gives up after it has proposed, one that proposes before its consent is synced, and a restart that gives up the copy.
The corner, from reading: `checkWithdrawal` uses the same set. So a disk that goes back and then gets amnesia, before the next configuration is chosen, is excused there too. Any other disk with amnesia is checked as before.

## An interrupted change of copies has a second to be withdrawn

`TestAnInterruptedChangeOfCopiesUndoesNoLaterOne` failed once in 25 runs on crowded cores. It healed the cut within milliseconds of the hang-up, and the stalled answer then came at once, so it could overtake the withdrawal.
That is [a limit of the fix](bugs/ci-interrupted-change-of-copies.md): no server can act on a hang-up before it has seen it. The logs of that run don't show the order, but a build that withdraws 50 ms late fails in the same way.

The test now waits a second before it heals the cut. Its assertions are the same. It still fails without the fix, and passes with the late build.

Reviewed by a tester who didn't write it: **the test was wrong, and the new one is as strict about all that a server can know.** The old one raced the hang-up against the stalled answer.
The change's deadline is 15 s, so a second later it is still waiting, and only its withdrawal saves the later change. With the withdrawal taken out the new test fails, and with it the test passes.
The window that the old test could hit is real, and the bug's entry states it. The caller was told that the outcome is unknown.

## A successor that is behind

With [the fix](bugs/successor-behind-at-loss.md), its two tests are no longer expected to fail. Their scenes and conditions are the same.
The scenario `handover` has the successor's request, which replaces its later one for anti-entropy in the trace, and its word to the leaver that it has caught up.

Reviewed by a tester who didn't write it: **the new trace is right, and as strict.** The old one described the old protocol. The commands, the filter and every line up to the installation are the same.
The line that has gone is only hidden: without the filter, the request for anti-entropy is still there at 710. It no longer carries the view, so `hide=e4.list` now matches it.
The leaver drops its copy at 1187 as before, because timers are rounded. So this trace doesn't show that the leaver waits, which the simulator's `behindkeeper_test.go` does.

## A newcomer that is outrun gets help

`TestHandoversSurviveADeathAtEveryStep` needed a newcomer to be filled before the two members that stay, [which nothing promises](bugs/ci-newcomer-outrun.md). From the third try at that one death, their word
that they are filled is lost until the newcomer has died. The first two tries, the other ten deaths, the 13 tries, the load, the limits and every assertion are as before, and each miss is now logged.
The death must still happen, and the handover must then finish without the newcomer.

Reviewed by a tester who didn't write it: **the test was wrong, and the new one is as strict.** A majority of the new members installs a configuration, so nothing promises that the newcomer is filled first.
It missed the step in 5 of 14 tries as before, and in none of 14 with the word lost. The death is still required, at the same step and in the same joint view. The stayers must now also repeat their lost word.
With the word lost, two planted bugs each fail the test: a newcomer that never fills, and an installation that waits for every new member.
One thing is no longer noticed: a newcomer that does fill, but always later than both stayers. That is a matter of speed, and shows only in the logged misses.

## Calls that have ended, and backlogs

Reviewed by a tester who didn't write them.

| change | verdict |
| --- | --- |
| The three mutants of "an owner that can't renew hears of it" were removed, since the guard against sleep ends such an ownership too | **A check was lost, and is restored.** That guard comes 2.5 s later, and nothing would have noticed. The rule now also makes a put, which must fail as from a former owner. All three mutants are back, and caught |
| The backlog's expected failure became two rules | Stricter: three clients, and any failed call counts. The 600 reads and both limits are the same. The rate counts from the freeze, which gives the client no more, and answers come later |
| A cut WebSocket is cut sooner, and fails if the add arrives whole | Stricter |
| Go's mutant of "a group outlasts its last write" quotes another line | The same rule is broken, and it is caught |

## Speed in a benchmark, and fewer jobs

Reviewed by a tester who didn't write them, against `c008a149`.

| change | verdict |
| --- | --- |
| Rates and times go through package `speed` | Every limit, workload and seed is the same. CI no longer fails on them, as intended. That includes the zero refusals of `TestHiccupsAtHighLoad…` and the 1% of `…OnUnevenDisks…`, which both depend on a measured capacity |
| `TestShortLivedObjects…` counts unavailable calls as a figure | **A check of progress was lost, and is restored.** Every read and listing of the place could have timed out. One of each must now succeed once the place is full |
| 200 reconfigurations on three clusters | Each has every death with and without its disk, under the same load and checks. No one shard lives through all 200 |
| Jobs are dropped | Nothing is lost. Each of the 70 packages with tests has a kind, and every test of `faults`, `outside` and `security` has a job. The same six packages have a long form, and none reads its flag by name. `-seeds 2` was the default. Spin's `-full` only adds searches. Lint keeps every step |

## An await that begins late

`TestNothingGoesBackwardAfterALongFrame` failed once on busy cores, with `get:2 place: watch:2`. A pause of 200 ms between its last `GetAsync` and the `await` gave the same line.
An `await` of a finished task goes on at once. The client could prevent that only by finishing tasks on the game's thread, where waiting for one would then deadlock. So the documents now state that limit.
The test hands its continuations to the context as an `await` in time does, and passes with the pause. Undoing either half of [its fix](bugs/csharp-long-frames.md) still fails it.

Reviewed by a tester who didn't write it, from reading alone: **the test was wrong, and the new one is as strict about the client.** `OnCompleted` takes the same context as an `await`, and the expected order is the same.
It no longer tries an `await` that begins late, which the documents now exempt. The changes made with it only add checks, or move lines unchanged: the unrenewed owner's put, three mutants, the flooded place's reads,
the owner's setup, and a close of TLS. The Go mutant that quotes a new line still makes its condition always true.

## Claims in place of lines, and an upgrade that stops every server

Reviewed by a tester who wrote none of these, by comparing each old test with its new form.

| change | verdict |
| --- | --- |
| Five tests of lines and eras, and one of speaking to an older release, are gone | **Rightly.** Each asserts a line's number, or talks to a release that is now refused. The four expected failures keep their scenes, less the steps that set a line, and must now pass |
| `TestATimeWithNoSignOfALeadDoesNotReturn` waits for the third server | **As strict about gains,** which it now checks at every step. It no longer requires two servers to have the time. That wait is a cost of the design, and is documented |
| Two tests no longer expect an unconfirmed time | The operator's test has another scene that needs the word, and now bounds the result. `TestAColdStartThatIsCutShortLeavesAWayOut` **had lost its case without a restart.** That is back, and requires the servers to keep the time |
| `TestSweepsBindTheNextSequencer` | **Stricter about the answer,** as the add must start from zero. It allows the 4 s that its slow sequencer now waits |
| `checkCaughtUp` spares a counter's version that was never counted on | **Looser, and sound.** It requires a quorum to hold that version without the server, so every read finds it. The exemption covers any copy that had no seat, and not only one that was warming |
| `overdueExpiry` spares internal records once the clock is a minute behind its latest time | **Looser,** but only in the new seeds with a lead, and never for an object. It doesn't ask why the lead was lost |
| `awaitTime` restarts the few servers that have the time | New, so nothing was lost. It is **wider than the documents,** which ask that only after a suspension |
| `TestUpgrade` stops every server | **The old test is of a feature that is gone.** Load and checks are the same or more. That clients notice nothing is now required of the refused roll |
| The forged gossip packet has format 2 | **As strict.** With the old byte even the right key got no answer, and the test failed |

## A type for each message

Reviewed by a tester who wrote none of it: **as strict.** The oracles for ballots, sends, stand-ins and false losses, and the targeted faults, match the same messages on the same conditions. Selective loss keeps its numbers.
Two tests went with the code for older builds. The test of a tombstone beside a proposal requires the answer to name it, where an older build's request got none. The scenario `death` only gains lines.
The rewritten planted bugs were read, and not run again by the reviewer.

## No call is cut short while a refused upgrade must go unnoticed

`TestAMixedUpgradeIsRefused` failed on a machine with six times more work than cores. Two calls ran out of their 2 s. Each began within 60 ms of a put of the same object that the load had cut short with a tiny deadline.
A write [may wait](../docs/conditions.md#the-order-of-a-clients-calls) 2 s and a round trip for its client's unknown one, and that wait is longest when answers are slow. The record doesn't name clients, so this is inferred.

While clients must notice nothing, the load now gives no tiny deadlines. The limit is still 2 s, and no call is exempt any longer, where those were. The rest of the test has them as before.

Reviewed by a tester who didn't write it: **accepted. The old test was wrong, and the check is as strict.** It required within 2 s what is promised only within 2 s and a round trip.
The record bears that out: the two calls began 25 and 54 ms after an unknown put of their object, and the late put's tag is 2.07 s above that one's. Every call that had to succeed still must.
The workload is lighter in one way: no call is cut short during the refused roll itself. `TestUpgrade` and the rest of this test still cut calls short while servers stop.

## The backlog rules make their calls in batches

The two rules that spread a backlog hold 600 reads at a scripted server, and answer a delete now and then so that the client stays. There were 100 round trips between two deletes.
On an overloaded machine those took over 1.5 s, so the client rightly left too soon. There are now two round trips between deletes. The calls, limits and checks of the backlog are the same.

"An old reading of the clock is ignored" failed once in TypeScript: no put came after the client was resumed. **That is not explained.** `TestOwnership/go` once fell silent in the same way, so it may not be a client's fault. On overloaded cores, 400 more runs passed, and TypeScript clients answered after each of 6,000 pauses.
The rule now logs how each call ended, and whether the process is stuck, stopped or dead. No check changes.

## A stale server may do without an excused member

With [`forget`](forget.md), a stale server without a witness may vote without a destroyed member. The simulator removes such a server at the point where nothing could detect it, and had to learn of the new point.

Reviewed by a tester who didn't write it: **a change was needed, but this one was looser than the rule, and has been tightened.** A member counted as excused once any command had named it, even one that was refused, in every shard and for later starts too.
From then on the stale server was removed before it could vote wrongly. Now an excuse counts only for the process and the shard that it has reached, and not in an older view (`noteExcuse`). Seeds 1 to 7,000 pass. The tightening has had no second reviewer.

The other changes are as strict. Two helpers were split out line for line. The simulated operator waits for the newest views, as a real census does, and only scenes can switch it off or slow a search.
The test of rights has one more verb, and the dark region's expected failure became a real one, with the same limits.

## A second SIGTERM, and copying on a full link

Reviewed by a tester who didn't write them.

| change | verdict |
| --- | --- |
| The wait for a drain to begin moved into `awaitLeaving` | The same wait, and the same checks after it |
| `TestTheRateFindsWhatClientsTolerate` notes each latency 20 times | Its mean and its bounds are the same. It no longer shows that one slow call cuts urgent work, which is now not meant to happen, and `TestADrainIsNotHeldToItsDeadlineByNoise` checks that |
| A missing bucket must be reported as `NoSuchBucket` | As strict: it is the new library's word for the same error |
| A simulated server's `Pressure` reports `Copied` | No oracle or fault changes. The simulator's links have no capacity, so only unit tests and real links try the yielding |

## Any server takes a last copy

Reviewed by a tester who didn't write them.

| change | verdict |
| --- | --- |
| `TestRecoveryKeepsALeaversNewerCopy` loses handoff messages | As strict. Its scene needs a member that is behind at the recovery, which a late merge would prevent. No assertion changed |
| The expected failures in `behindkeeper_test.go` and `invitedkeeper_test.go` became assertions | Stricter, with the same conditions |
| The calm phase of false losses replaces twins first | Right. `healMajorities` does so on the same condition, before the same operator acts. No oracle changed |
| No simulated clock pings its own twin | Right. The real handshake refuses a peer with the server's own id |
| `06bf00b9`: an orphan may drop a plain write that can never land | **The oracle was wrong, and no bug is excused.** See below |

Seed 171 failed just before that commit, so we replayed it there. The dropped write ended as *unknown*, and was synced on one server only, which then lost its seat. No read returned it, and the object was later deleted and collected.
The new exception never covers the version that clients were last told of. With an orphan planted to drop values that its source still has, seed 52 fails with "which is no tombstone".
## The 33 tests whose names have gone since `c008a149`

Compared with their successors by a tester who removed none.

| tests | verdict |
| --- | --- |
| Seven of doubt in the simulator, two of doubted tags, `TestDoubt` in Spin, and three of the floor and of suspension | Renamed, with the same scenes and checks |
| Ten of lines, eras and an operator's word | Their scenes are played without lines, and still require that no clock gains or goes back. Two were expected failures, and now must pass. The operator's first scene has a longer outage, as a short one no longer waits |
| The backlog's expected failure | Two rules, [reviewed above](#calls-that-have-ended-and-backlogs) |
| `TestTimeLines`, and three of an era's bit, its arrival and its news | What they guarded is gone. `TestClaims` models the replacement |
| Three of what an older release is sent or taken for | Gone, as such a release is refused. A page with an unread value is still sent through the codec |
| `TestRivalsSettleOneTime` | **Its scene was lost, and is restored** without lines. It passes |
| `TestAnOlderReleaseIsToldNoWallClockBelowTheFloor` | **Half of it held for this release too, and is restored** as `TestASlowServerReportsItsWallClockAndNotItsLowerBound`, which fails if a reading gives the bound |

## A log that is cut in half, and the smaller changes since `c008a149`

Reviewed from reading, by a tester who wrote none of them. That included every line that was changed or removed in `test/faults`, `outside`, `security` and `conformance`. `test/storm` has one change, the last on this page.

| change | verdict |
| --- | --- |
| `TestADiskNeverVotesWithWhatItHasForgotten` makes a write that the observer hears of, before the kill in its three cases with a checkpoint | **The test was wrong, and its checks are as strict.** It required the disk to be set aside, which is promised only if a peer knows of what was lost, and left that to chance. See below |
| An excuse counts only where it has arrived (`noteExcuse`) | Stricter. Its condition on the view is that of `diskCheck.excuse`, and it covers no member that the old form didn't. This is the second review that was missing above |
| The test of `put-back` has a third object, with no earlier value | Stricter: every old check stays, and two messages and an exit status are new |
| The backlog is made in batches | As strict. The 600 reads, the limits and the checks begin at the freeze, and are the same. A stray request before it still fails the next batch |
| "An old reading of the clock is ignored" logs how its calls end | The same: one put after the read, with the same bound and deadline |
| `41b6eb64`: two new rules' servers become slow by steps, and an owner's calls time out after 5 s, not 3 | The rules are the same, and the one against leaving the region watches for 9 s, not 7. **The workload is milder:** a server that is 1.2 s slow from its first answer is no longer tried |
| `TestAnUpgradeThatLosesTheVoteFiles` stops every server, and no upgrade under faults gives `--upgrade-trusts-disk` | Their rolling form is of a feature that is gone. Every disk must now catch up unaided. `upgradedisk_linux_test.go` still tests the flag |
| The crowd at a place is no longer an expected failure | Stricter: any failed read fails it |
| Two metrics need not be exported by a healthy server | Right. `test/faults/sick_test.go` and `test/e2e/backup_test.go` each require one of them by name |
| `1b065852`: two groups of planted bugs run other tests | No bug or budget changes. One pattern follows a rename. A bug of verdicts may now be caught by a test of one judge, so that no longer shows that a scene would notice it |
| `TestConstants` finds `GOROOT`; a scripted server can say "move"; a TypeScript mutant quotes one parenthesis less; answers to the linters in scripts and C# drivers | No check changes |

About one run in five of "all files truncated" had lost no commit that a peer had seen. The server then kept its id and withdrew from five shards, which the documents allow.
That scene is no longer played under this test's history check. `TestLostTagsCostOneShardsVote` checks the withdrawal, but with a log that is whole. Why the scene had become likelier is not known.

## The bugs of sweeps meet scripts first

Reviewed by a tester who didn't write it. Trying the scenes and 300 seeds before 3,000 (`6772bb42`) is as strict.
`73e05a3f` was **looser, and `648ee7d1` restored the old form.** Two new unit tests caught the two rarest bugs, and the seeds then never ran. So nothing showed that the simulator still reaches those, which is why a like change was rejected at the top of this page.
Without the unit tests, 300 seeds caught two other bugs of the group. These two had no result when the reviewer's run was stopped, after 80 s.

## A cold start with a lead waits for every member

`fa686ca2` changed the promise, so tests that needed a majority to find the time had to change. Reviewed from reading, by a tester who wrote none of it.

| change | verdict |
| --- | --- |
| Scenes that start a pair gain `confirmAfterAWait` | As strict about gains. They also require the wait, and that the word passes no saved time |
| Two tests expect a time that is earlier by the outage | As strict: it is still bounded both ways, with the same tolerance |
| Three tests wait for a pong, or for every server, before their 5 s begin | **Looser in time,** by up to a simulated minute. `awaitAll` checks for a gain at every step. The wait for a pong doesn't. It was added because seed 10 failed, after losing 22 pongs in a row |
| In three scenes of `clock` and two of `test/faults`, the pair behind a cut must wait, where it had to serve | The old demand is no longer promised, and the last checks are the same. **The scenes are milder:** there is no longer a second time behind the cut. See below |
| `TestALeadThatIsGoneIsForgotten` gains no new lead at its end | Right, as any lead now waits |
| Planted bugs, and one in Spin, of a lead that has regrown | They went with their code. Others take their place |

`TestALockOutlivesTheTimeOfAServerThatRanOnAlone` was first kept in its old order, with `confirm-time` behind the cut. **That failed: a lock of 20 s had a second holder after 3 s.** Two of the scenes of `clock` failed in that form too.
The runbook forbids that use of the command, and did before, so the milder scenes break no promise. But the old build needed no operator there, and was safe. The new one makes the operator choose, and can't tell a stopped server from one that is cut off.
[The hazard](bugs/part-of-a-lead-undone.md) is now among the known issues. It has no test.

## The outside check strands one of two servers

`strand` read at a third server, and panicked in seed 7300031, where a wipe had left two. The newcomer is now added to its list, so it reads there in that case, and as before in any other. No limit, timing or draw changes.
The same seed then reached the same fault, and held. A second reader found it as strict: the list is used only to choose that third server.

## Clocks that deny a time, and conformance in a space

Reviewed from the diffs of `1b0ca5ae` and `9532d6f5`, by a tester who wrote neither.

| change | verdict |
| --- | --- |
| The simulated operator gives the word to an unset clock first, and restarts the set clocks rather than the confirmed ones | As strict: the waits and the oracle are the same, and the command's refusal gives the same advice. It may now restart a disputed server too, which the runbook allows |
| `TestAnOperatorsWordEndsAQuorumsWaitWithALead` names the missing majority as stopped | The promise changed. It now requires the refusal too, and its bounds are the same |
| Three planted bugs quote new source | The same bugs |
| `TestCalls` shares its cases with `TestSpaces`, and the drivers take a space | As strict: the same eight cases, names and checks. `no_such_space` no longer passes for `invalid` |

## Spaces and homes in the simulator and the storm

Reviewed from the diffs, by a tester who wrote none of them.

| change | verdict |
| --- | --- |
| `72248095`: an idle node may hold the catalogue | As strict. The allowance is computed from the catalogue on its disk, so it can't hide a leak that grows |
| `b74ca285`: two seeds in eleven make spaces, and have at most two objects in the default one | Those seeds take another course, under every old check. None of the seeds in `sim_test.go` and `progress_test.go` is among them. The new limits on losses apply only to servers that have pledged |
| `b74ca285`, `721fa4d0`: a new space's records are not judged before its catalogue is saved | As strict. The default space's shards are judged as before |
| `b74ca285`: the catalogue was never damaged on every disk | **Looser, and `721fa4d0` took it back** |
| `89c89037`: a twin that passes for proven and pledges is removed, and none is cloned during a pledge | Old scenes are unchanged. **It steers around a real gap,** which [the conditions](../docs/conditions.md) state: such a twin could share a seat in a new space |
| `85a2c3a8`: a shard that is recovered with no survivor forgets the forger's tombstone too | Right. It did so for every other object |
| `283c9252`, `e3f6bf31`: a server may stand in within 3 s of its start, at home or in a space that survives a region | As strict for shards with no home. The product now does that on purpose, and the checks of what a stand-in may vouch for are unchanged |
| `283c9252`: false gossip keeps true regions beside a space that survives a region | Other runs draw the same dice. The promise rests on true regions, and gossip still omits servers and lies about their states |
| `47f057a0`, `82996d45`: zones, a space for the storm's load, and a moved home | As strict. Old plans are unchanged, but that Redis's `AUTH` must now answer OK |

## The simulator gains a bank

Reviewed from reading, by a tester who wrote none of it.

| change | verdict |
| --- | --- |
| One seed in eleven has a bank, and so at most two plain objects | No check is gone, and `TestSeeds` still requires every earlier mark. **Those seeds have a smaller plain workload,** and take another course |
| `atAServer` and `clientTime` | The same expressions, moved |
| `loseRegions` | The old test has the same seeds, course and marks |
| `falseRegion` keeps regions true for a bank that survives one | The rule that such a space's other objects already had. No earlier seed has such a bank |
| The operator returns to a place that stayed stopped (`63cbbcb0`) | Right: a place is promised to go on only after `put-back`. It acts only if no member can read a proposal that has commits. It does give that place a wait of its own for progress |

## Chains of writes, and watches of live rooms

Reviewed from the diffs since `fe4c0029`, by a tester who wrote none of them.

| change | verdict |
| --- | --- |
| `unrenewedOwner` and `ownersLatePut` first answer the put with a failed condition | The behaviour changed: a put no longer waits for a periodic renewal. It ends up behind the same unanswered renewal, under the same checks and limits |
| The scripted server's hello allows chains only if a rule asks | As strict for the old rules, which see the clients that they did. They say nothing of clients that chain, and only the new rules do |
| The simulator lets a void put's value have a second tag | Only chained puts can be void. A run fails if any client is given the void tag, before or after |
| An overheard answer to an `Await` is checked as a read that began at time 0 | Looser for those answers, as the promise is: an event may be late. It must be above the watcher's version, and later reads must not be older. Other answers are checked as before |
| Seven mutations quote new source | By reading, each still breaks the same rule. The reviewer did not finish running them |
| `call`, `attemptEnded`, `requireSimFails` and `relayDownlink` are split out; the churn's player takes a space; a hand-made `Ownership` has a new channel | As strict: the same dice, arguments and rates |

## The plaza's home, dark homes, and new tests that changed after they were written

Reviewed from the diffs since `fe4c0029`, by a reader who wrote none of them and ran none.

| change | verdict |
| --- | --- |
| `363fe3da`: the pages' tests count 2,049 shards, and take the ball with the mouse | As strict: the same faults, waits and assertions. **Their faults now strike a space with a home.** `churn.test.js`, `routing.test.js` and the conformance suite still strike that client in the default space |
| `805ff639`, `d25194c4`: two expected failures become ordinary checks | Stricter, with the same limits |
| `be69f2a8`, `4a976c7a`, `4d9e4233`, `b1a97f36`: three planted bugs and a mutation quote new source | The same bugs. `agrees != nil` is always true, and only keeps a variable in use |
| `24029dab`: the storm gains banks | Only additions, which no old plan reaches |
| `claims.pml` gains an operator's word and clocks that were seen fast | The rules follow the code. No old assertion, search or planted bug is gone |
| The client may import `core/space`; the test of metrics first makes a space with a home | The first is a narrow exception, and the rest of the core stays banned. The second still requires every metric that is named |

These tests are newer than `fe4c0029`, so each is compared with its own first form.

| change | verdict |
| --- | --- |
| `bc214f29`: the long form of `TestNoTransactionIsTornLostOrRepeated` has two rounds of faults, where it had six | **Looser:** it no longer strikes region c. The commit also gave the test its cost in CI, and records no failure. The checks and the short form are the same |
| `52ef5715`: two planted bugs of watchers are removed, as 500 seeds missed them | **Looser.** A unit test and `feed.pml` have both rules, but the bugs are not among `rareBugs`, so nothing shows that the unit test can fail |
| `aa619449`, `b2e6dc0d`: four planted bugs are left to scenes | Each must still be caught. The torn recovery is now caught by any failure of its scenes, where it needed one message, which is **slightly looser** |
| `721fa4d0`: `TestASpaceOutlivesEveryCopyOfTheCatalogue` uses a space with a home | Another scene: one of the catalogue's three members lives until the recovery. All survivors now reboot, and each read must have the last write |
| `721fa4d0`: the catalogue's search with no bug needs `-full`; a scene's space has two shards | CI runs that search. The scene still requires the leaver to have a seat |
| `117e95cf`, `96419775`: followed puts are retried; a scene reports through its test | The first follows the protocol, and now requires exact versions. The second has the same conditions |
| `c980c2f4`: the scene of a far leaver gains a second case | Stricter. The first case is the old scene, unchanged |

## A follower that is given up, a bug that is left to a scene, and two restorations

Reviewed from the diffs, by a reader who wrote none of them and ran none.

| change | verdict |
| --- | --- |
| `ed947939`: in `unknownFollowerEndsAPut`, the cancelled follower is answered in doubt, and its retry is refused | As strict. A cancellation no longer ends the request, so the old scene demanded the bug. Every old check stays, and the retry is checked too. This rule and the new one only cancel: **neither lets a follower time out,** which is how the bug was seen |
| `1931b33b`: "a commit leaves the proposal before a quorum holds it" moves from seeds to a scene | The same bug, and it must still be caught. **Looser about the seeds:** 5,000 missed it, and nothing now shows that random runs reach this loss. Like moves were rejected above, though seeds still caught those bugs. Any failure of four scenes counts as a catch |
| `4d9e4233`: "a region outvotes a clock" becomes `agrees != nil` | As strict. That is always true, so the same condition is removed, and the bug builds again |
| `1e9e5c35`: the long form of `TestNoTransactionIsTornLostOrRepeated` | **Restored:** the six rounds that `bc214f29` cut to two, in their old order |
| `1931b33b`: the two planted bugs of watchers that `52ef5715` removed | **Restored,** among `rareBugs`, so unit tests must catch them, not seeds. One quotes `feed/agree.go`, where its check now is |

## The tests that the rules of recovery changed

Those of `e57f8d5e` about eras, the gate and levelling. Reviewed and run by a developer who didn't write them.

| change | verdict |
| --- | --- |
| `fence_test.go` reads the pair from `Vouched`, and wants the higher `Collected` | Stricter. The pair must still be the whole source's. The old check demanded [a bug](bugs/recover-lowers-versions.md) |
| The simulator's `recover` notes the survivors' best versions before the merges too | Stricter. Merges now change members, so a look afterwards alone would miss what they drop |
| `awaitSalvage` waits for the census, where it failed at once | **Slightly looser:** an answer that is outdated during the merges is asked for again, within the same limit. The command itself would refuse, and say to try again |
| A dark home's scene calls `Forget` once before it waits for the merges | As strict. The server does the same, and the call that is judged is unchanged |
| The operator of a lost region names every server that `recover` asks about, in any order | As strict. It still names only destroyed disks |
| The unknown purpose in `wire` is one past the new last | The same check |
| "an old orphan keeps deleted objects" quotes another line | The same condition is removed |

## Other tests that changed after `a7246072`

Judged by testers who wrote none of the changes, mostly by reading.

| change | verdict |
| --- | --- |
| `TestEachSpaceHasNamesOfItsOwn` calls `Expire` once | Stricter, and the old test was wrong |
| `TestAttacks/renewal` excuses a move from a silent server | **Looser.** Two reviewers each planted a bug that it missed. [It was tightened for both](bugs/ci-renewal-takes-a-move-for-a-failure.md), and the last form is unreviewed |
| `TestOnlyAFirmDeadlineOutranksTheLink` | As strict, for a rule that changed. The old test wasn't wrong |
| Security's `request` sends a value only with puts; the watches' fake has a clock; the hang-up tests share a helper | As strict |
| `TestEachStepOfATransactionNeedsItsOwnRights`, `LongFrame.cs`, the game, whole batches and the adder | Stricter. The old `LongFrame.cs` hid a bug |
| `locked` and `unrenewedOwner` start from an object that exists | **Slightly looser:** they no longer cover an absent one |
| The Go mutant "a failed condition orders events" | **Slightly looser:** it breaks one more thing |
| `checkConsent` looks at the first save | **Slightly looser,** with reason. It has been tightened since |
| The planted "recovery drops a warm-up" and "without the keeper" | **Looser:** they plant broader bugs. The reviewer's narrow forms were caught, but for a drop from memory alone |
| The assertion in `retire` | **Looser:** it repeats its caller's test |

Not reviewed: planted bugs that were reworded after CI failed to catch three, and the budget of 1,000 seeds for those of recovery.

Changes after `5a4d3dc6` had [a second reading](second-reading.md), and so had [those after `423a2fdf`](runs/changed-tests-after-423a2fdf.md).

## Whether the replacements after `423a2fdf` fail without their fixes

The [tester of those fixes](runs/testing-the-fixes.md) wrote none of them. It read the changed tests below, and found each as strict for its new rule, but for what [the second reading](runs/changed-tests-after-423a2fdf.md#looser) lists.

| tests | without the fix |
| --- | --- |
| Disks with no record (`e0221435`); two old disks and the wait for `forget` (`ae240a27`); the second outage and the long suspension (`e6a6be06`); the given-up shard and the search (`fd13f56b`); the last commit's echo (`4d576869`) | They fail with the product's files of the commit before |
| The hook for EC2 (`092a376f`); the late await (`3d260ebe`); `TestHTTPWritesWithAnIDTakeEffectOnce` (`ff1a0ea2`); the heir's drain (`04bbcf56`) | Likewise |
| Late attempts (`595b1a31`); rival recoveries (`cf026513`); stopped clocks (`43c7c4e2`); expiry beside a starved member (`4bf60b96`) | Eight of their planted bugs were tried, and all were caught. The new tests of the first three were read only in part |
| The wait for room (`ce2e1f10`); the restore's token (`4166c15a`); the small disk (`87b33d3c`) | Read, and not run |
| The held-up write (`72994ae0`); the damaged lone write (`53389d2f`) | The product didn't change. Each asserts the refusal or the late write, and its way out |

The four commits that plant bugs by name were compared with their parents after folding every `plant.Bug` to a constant. What differs is only rearranged.
It did not check the changes to the simulator's oracle after `f4ab4a28`, which [the second reading](runs/changed-tests-after-423a2fdf.md#later-changes) has.
