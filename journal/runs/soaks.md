# Soaks of the simulator

Each row is one run of `go run ./internal/lab/sim/soak`. [The journal](../simulator.md) describes the simulator.

A million seeds are about 80 million operations. The first builds took 1.7 core-hours for them, on eight-core virtual machines. `a9546b3` takes about 6, on a busy machine.

| commit | seeds | wrong answers or lost writes | failures of progress |
| --- | --- | --- | --- |
| `c599cb5` | 2,000,001 to 3,000,000 | 0 | 8: five writes that waited out their deadline, two leaks ([both fixed](../bugs/earlier.md)), and 2779068 |
| `7e14bee` | the same | 0 | 2779068 |
| `143d67a` | 1 to 1,000,000 | 0 | 440973, 889395 |
| `80e7e53` | 4,000,001 to 5,000,000 | 0 | 4680028, 4686721 |
| `60a6402`, `d9447bc` | 1 to 100,000, and on to 290,000 | 0 | 0 |
| `eff97fd` | 180,000, from 10,000,001 | 0 | 0 |
| `4c3299f` | 11,000,001 to 12,000,000 | 0 | 0 |
| `55904a8` | 13,000,001 to 14,000,000 | 0 | 0 |
| `ecce1b4` | 14,000,001 to 15,000,000 | 0 | 0 |

The five that remained at `80e7e53` were all faults during `init`, which has since been [made to survive them](../bootstrap.md).

## Retries, updates and stand-ins

| build | seeds | wrong answers or lost writes | other failures |
| --- | --- | --- | --- |
| `04f77c7` | 1,000,001 to 2,008,000 | 0 | 22 |
| `3289682`, with the first three fixes below | 846,000, from 20,000,001 | 0 | 13 |
| the same, with the fix for [a slow put](../bugs/earlier.md#a-slow-put-was-lost-under-a-create) | 145,000, from 22,000,001 | 0 | 1 |
| `ec077e1`, with every fix | 23,000,001 to 23,025,000 | 0 | 0 |
| `fd2524b` | 1,001,700, between 30,000,001 and 31,256,100 | 0 | 3: a write or an add fails although a majority is healthy (30091816, 30269440, 30651904). [Fixed](../bugs/earlier.md#three-calls-failed-after-a-clock-had-run-ahead) in `72bffca` |

The second and third builds were never commits, so their seeds can't be replayed. Both runs were stopped for lack of time. Zero wrong answers here is weak evidence:
an earlier build [lost a write](../bugs/earlier.md#a-retried-write-was-acknowledged-and-lost) in one seed, `04f77c7` still had that bug and the slow put, and these seeds reached neither.

| failure | at `04f77c7` | later | what became of it |
| --- | --- | --- | --- |
| a write ends unknown, with clocks an hour apart | 1039494, 1273433, 1348005, 1616420, 1846289 | 0 | [fixed](../bugs/earlier.md#six-failures-of-progress-in-two-million-seeds) |
| a removal outbids a replacement for ever | 1171903, 1246972 | 0 | fixed |
| sequencers duel for ever | 1723972, 1870020 | 0 | fixed |
| sequencers cause a storm of messages | none | 1 | fixed after these runs |
| an update ends unknown, as out of its window | 1430572, 1803752, 1879316 | 2 | the same bug as 30269440, [fixed](../bugs/earlier.md#three-calls-failed-after-a-clock-had-run-ahead). The update is still unknown, but its caller is told so soon, with a time that would do |
| a write is refused at once, just after the storm | 1622824, 1673652 | 1 | fixed after these runs. 1622824 then showed a write that was retried too late, which is fixed too |
| the servers are not at rest within a minute | 1113528, 1425276, 1604728, 1783344, 1912644, 1961520, 1961740 | 9 | the seven that can be replayed come to rest, after 61 to 148 s. They copy at 200 bytes a second, and had [written the same outcomes to many pages](../bugs/earlier.md#the-same-outcomes-were-written-to-many-pages). Fixed in `0fc3efb` |
| a handover never ends | none | 1 | Of three members, one was wiped, one was an empty stand-in, and the third could not read a value. A server that had been voted out still had that version, but repair asked only members. [Fixed](../bugs/earlier.md#one-unreadable-value-left-its-whole-shard-short-of-a-copy) in `25f594b`, by reading: the seed can't be replayed |

## Sweeps, retractions and witnesses

These ran on whatever was newest while the protocol was changing, in rounds of 15,000 seeds or 7,500, from 41,000,001 to 41,772,500. So no one build had many.
The biased rounds had their mix changed in a copy of the tree, and their seeds don't replay in this one.

| builds | mix | seeds | wrong answers or lost writes | other failures |
| --- | --- | --- | --- | --- |
| `0fc3efb` to `8265af9` | as committed | 480,000 | 0 | 41278456, 41422065, 41507910 |
| `51a8983` to `ea53936` | most writes retried by their clients, and mostly five copies | 120,000 | 0 | 1, as in 41507910 |
| `f4bda56` to `7bc83d0` | values damaged in every seed | 105,000 | 0 | 0 |
| `5fb6b39` to `a9546b3` | updates in every seed, many with a time to live | 67,500 | 0 | 0 |

All four failures were traced and fixed, and each seed passed once its fix alone was applied to its own build. The 232,500 seeds that ran after the last of those fixes had no failure.

| seed | at | failure |
| --- | --- | --- |
| 41278456 | `a7e5aa9` | [a drain never ends](../bugs/earlier.md#a-newcomer-waited-for-ever-for-a-swap-that-never-came) |
| 41422065 | `51a8983` | [an idle server holds a failed tombstone GC](../bugs/earlier.md#a-failed-tombstone-gc-stayed-in-memory) |
| 41507910 | `642c647` | an idle server holds what a dropped copy knew of its peers (the same entry) |

A separate run of 40,000 seeds, on a tree that was not committed, had one seed in which the oracle found a write stored under two tags. A retry had taken a new tag when only two of four
members had passed its guess. By reading, no client could have seen both. `bc8efcf` fixed it (`TestARetryTakesANewTagOnlyOnceAQuorumHasPassedTheGuess`). The rounds above never reached it, which again shows how little a clean soak proves.

## Five copies with witnesses

At `64e18f3`, 1,000,800 seeds between 50,000,001 and 51,729,000 gave no wrong answer and lost no write. Two calls failed although a majority was healthy, both with five copies. Both have since been fixed, and each seed passes with its fix alone.

| seed | failure |
| --- | --- |
| 50348666 | a listing is still unavailable after 30 s. A change from four members to three is stuck: one member is gone, and another alone holds a write of one object, which it can't read. [Two of four were not enough to retract it](../bugs/earlier.md#two-of-four-members-could-not-retract-a-damaged-write) |
| 50362641 | a write ends unknown after 30 s. Two of five members are dead, the others hold a later write, and one of them has lost its vote log. [The guess was valid, and its coordinator told nobody](../bugs/earlier.md#a-coordinator-knew-that-a-guess-was-valid-and-told-nobody) |

## At `df64802`

At `df64802`, seeds 53,000,001 to 54,000,000 made 77 million operations, gave no wrong answer and lost no write. **Three seeds failed, and still do.** We traced each, and changed neither the system nor the simulator for them.

| seed | failure | what the trace shows |
| --- | --- | --- |
| 53204889 | a read is unavailable for 30 s | One server alone had an unfinished write, and its value was damaged. That server was voted out and took its seat back, and another member was wiped meanwhile. Nobody can now show that the wiped member had not acknowledged the write, so the object [refuses reads until it is written](../../docs/conditions.md#disks). The simulator means to avoid this pair of faults, and probably allowed it because the damaged disk was no member at that moment |
| 53072912 | an idle server holds a callback after a minute | A tombstone GC ran 6 s before that minute ended, and sets a timer of 10 s. Given two minutes, the seed passes |
| 53953149 | an idle server holds 113 items, against a limit of 112 | Nothing has leaked. They are its lists of members, six names and one cached object, and there are as many a minute later |

The first could be avoided if a server with a damaged value came back as a newcomer, instead of taking its seat back. That would help only once the damage had been found.

## With forged attempts, tiny limits and damaged records

The simulator [became more hostile](../simulator.md), and the register, the clocks and the background work were rebuilt. These are all the long soaks since, each on new seeds.

| at | seeds | failed | |
| --- | --- | --- | --- |
| `0400172`, `5945e8f`, `e33b879`, `783adf5`, `5b8e4a2`, `d4f4a39` | 150,000, 150,000, 250,000, 100,000, 180,000, 400,000 | 17, 7, 13, 0, 2, 2 | [bugs](../bugs/earlier.md), and [checks that were wrong](../test-changes.md) |
| `6df3b67` | 1,008,000 between 70,000,000 and 71,008,000 | 4 | below |
| `561cf12` | 1,008,000 between 72,216,000 and 73,728,000 | 2 | below |
| `d86c45e` | 1,001,000 between 75,308,000 and 76,848,000 | **0** | 76 million operations |

None of the last three gave a wrong answer or lost a write. Two of their six failures were not yet fixed at `d86c45e`, so that clean million was partly luck.

| seed | failure | |
| --- | --- | --- |
| 70968784 | a panic | [fixed](../bugs/earlier.md#a-state-was-retired-while-a-page-of-its-outcomes-was-being-written) |
| 70470116 | sequencers replace each other for ever, and an object never expires | [fixed](../bugs/earlier.md#sequencers-with-no-room-kept-replacing-each-other) |
| 70583598 | a write ends unknown | [fixed](../bugs/earlier.md#a-server-that-was-forgotten-while-its-link-was-open) |
| 72241927 | a write ends unknown | The ledger dropped its first attempt, as in the row above. It passes since that fix, but by another schedule |
| 70979879 | a read is unavailable until its object is written | [fixed](../bugs/earlier.md#a-lone-damaged-write-outlasted-a-handovers-wait) |
| 73081652 | an idle server still has six pieces of background work queued after three minutes | [fixed](../bugs/earlier.md#a-slice-of-background-work-was-paid-for-at-a-rate-that-had-passed) |

With those two fixes and the sweeps of `c1c39d3`, or nearly, 120,000 seeds passed: 60,000 from 1, and 60,000 from 90000000.

| at | seeds | failed |
| --- | --- | --- |
| `97372d0` | 20,000 from 91000001 | 0 |
| `2f22c6a` | 30,000 from 92000001, and 400,000 from 94000001 | 0 |
| `216942b` | 180,000 from 95000001 | 0 |
| `253a3b96` | 14,000 from 910000001 | 0 |
| `cdca6833` | 20,000 from 920000001 | 0 |
| `2fb6ed3b`, with a stricter limit on catching up | 70,000 from 930000001 | [2](../bugs/two-seeds-fail.md) |
| `3debda7f` | 20,000 from 1210000000 | 0 |
| `3cef4be9` | 20,000 from 1220000000 | 0 |
| `35d5d179`, or the few commits before it | 30,000 from 1240000000 | 0 |
| `45aaa37a` | 20,000 from 1250000000 | 0 |
| `5e4d4095` | 100,000 from 1300000000 | [3](../bugs/three-seeds-fail.md) |
| `92d48491` | 20,000 from 1400000000 | [1](../bugs/old-disk-forgets-promise-after-install.md) |
| `6181d9e3` | about 14,000 from 1400100000 | 2: [a forgotten consent](../bugs/old-disk-forgets-its-consent.md), and [a fall to three copies](../bugs/shrink-drops-last-readable-copy.md) |
| `e948d530` | 90,000 from 1400200000 | 5. Four were [a check that was out of date](../test-changes.md#a-stale-disk-that-has-caught-up-may-be-admitted). 1400280188 was [a lost proposal that was dated ahead](../bugs/lost-record-dated-ahead.md) |
| `f7c62a19` | over 10,000 from 1500000000 | 1, which still fails. In 1500001684 a fast clock raises a member's horizon past a counter's expiry, and that member's clock then goes back by 27 minutes. Adds are [refused](../bugs/horizon-ahead-refuses-updates.md) until it agrees, and the check of progress doesn't allow for that |
| `4e4834c2` | 9,000 from 1500100000, and 7,000 from 1500200000 | 0 |
| `6a3e1822` | 100,000 from 1600000000 | 1, which still fails. In 1600024782 a read fails as its own server is set aside, 11 s after its disk went back. That disk had no seat, and counted as ready 5 ms before it was set aside, so the read ended as unknown. No answer is wrong |
| `f62d8417`, and `030ba227` for the last 5,473 | 20,000 from 1740000000 | 1740014525, [a mistake of the oracle](../test-changes.md), since mended |
| `ab737517` | 6,000 from 1750000000 | 0 |
| `87c5a804` | 70,000 from 1760000000 | 1760039466: a shard was dropped after its disk went back and lost a consent |
| `88033dea` | 100,000 from 1900000000 | 1, which still fails. In 1900006168 the check gives a catch-up one minute, and doesn't allow for a seed that copies [200 bytes a second](../test-changes.md), as the idle check does. Two rebooted members and a newcomer queue at the same sources. Each fetch of a damaged record of an update takes about 6 s of a source's rate, so pulls time out and begin again. The shard has no quorum until the first has caught up. Given longer, the two members catch up after 62 and 105 s, and every other check passes. No answer is wrong, and no acknowledged write is lost. The record, which the simulator damaged on both disks that still had it, is [given up as promised](../../docs/conditions.md#disks) |

## With the cluster clock, the rescue of last copies, `forget` and sick servers together

Each of these had been soaked only by itself. The runs were stopped for a newer build or for lack of time, so each count is rounded down to 500.

| at | seeds | failed |
| --- | --- | --- |
| `65e7e715` | 31,000 from 2100000000 | 0 |
| `65e7e715` | 8,000 that run the cluster clock: every twentieth from 2110000008 | 0 |
| `98c31520` | 31,500 from 2100100000 | 0 |
| `43d9e186` | 42,500 from 2100200000, and 54,500 from 2100300000 | 2100227388 and 2100242016. Neither was fixed |

In 2100227388 a quorum of confirmed clocks passes an expiry 3.3 s early. A replay that printed each clock's lead and each election showed why:

1. Every wall clock is an hour ahead at first, and each is set right at a random moment.
2. Some are set right among restarts of the whole cluster. It resumes from the last time that it used, and so leaves out 3.5 s. A time to live is given after that.
3. Two servers, one of them new, still have their hour. They are now 3.5 s *ahead* of the cluster clock, so they save neither a lead nor a lag.
4. Handovers make those two a majority of the only shard. Every server restarts, and their claims are sure and agree. The clock gains the 3.5 s back.

Step 4 is [not promised](../../docs/conditions.md): a majority of wrong clocks that agree is believed at a cold start. So this history of wall clocks (`setRight`) can leave
the conditions that `wallclocks.go` means to keep. The check was left as strict as it is, because the servers could do better. They had heard the confirmed time, and seen their own clocks ahead of it.
If each saved that, its claim could be unsure. That is untried. It would make a cold start beside a dead member wait whenever another member's clock had been fast.

In 2100242016 an add ends unknown after 30 s, with all three members healthy. Clocks were up to an hour apart in the storm, and the object's ballots are 45 minutes ahead.
Round after round is accepted and answered, and the add is sent again each time. In a replay, `sweptAhead` was true 351 times. So this is the open bug of [a horizon that is ahead](../bugs/horizon-ahead-refuses-updates.md), as in 1500001684.

### After a cold start with a lead began to wait

At `fa686ca2`, 100,000 seeds from 2200000000 passed. That is partly luck, as two seeds that were known to fail still do:

| seed | at `fa686ca2` |
| --- | --- |
| 2100227388 | Passes, but the clock's seeds take new courses, and its cause was not fixed |
| 2100242016 | Fails as before |
| 220268 | Fails, as it did before that change: a confirmed clock is 1.3 s behind. It seems to be a lag of 0.5 s and a suspension of 0.8 s, which is too short to notice. That reading is not proven, and nothing was tried |

### After clocks that wait began to deny a time

2100227388 passes at `43d9e186` with only [its fix](../bugs/known-fast-clocks-are-a-quorum.md) added. The two traces are the same until 18.6 s, and the old one failed at 20.4 s. 220268 passes with [its own](../bugs/short-suspension-adds-to-lag.md). 2100242016 fails as before.
These runs took only the seeds that run the cluster clock:

| at | seeds | failed |
| --- | --- | --- |
| the first version of [that fix](../bugs/word-beside-cut-off-member.md) | 1,200 each from 2300000000 and 2310000000 | 2300020708, a dispute with no end. It was fixed |
| `9ca5090a`, or nearly | 2,000 each from 2320000000 and 2330000000 | 2330023268 |

In 2330023268 every clock is right and confirmed at the end. An idle server with no seat still holds the state of a rescue's merge (`rescue.eraState.merges`) after a minute. No answer is wrong.
The seed fails the same check at `fe4c0029`, before these changes. The state of an era that had ended was dropped only when it was next asked for, which a server with no copy never does. With that fixed at `fe4c0029`, the seed has the same trace, and passes.

## With spaces, homes, chains and transactions

At `4417ad07`, 30,000 seeds from 2400000000 gave no wrong answer, and two missed progress: in 2400016302 and 2400020239 no space could be made for a minute.
Both have five copies and damage on four disks, like [`lost-proposal-slow-to-write-off`](../bugs/lost-proposal-slow-to-write-off.md). That was their cause.

At `a7430c1a`, over 60,000 seeds from 2500100000 gave no wrong answer, and two missed progress:

- 2500129875 was a third cause of that same bug, and is fixed.
- In 2500135914 one object can't be read while a member of five is dead. A write that was never acknowledged was damaged on its only disk. A server with no seat had taken its tag alone, and a mistaken recovery, which then stopped, merged that copy into a second member.
  With the dead one those two are a majority, so nobody can show that the write didn't finish. It is the refusal of [a lone damaged write](../bugs/lone-damaged-write-after-power-cut.md), reached in another way. **Not fixed:** a merge that left the tag out could undo an acknowledged write, if the recovery went on.

With objects reused, 2500227096 failed the check that a disk which went back votes with all that it had. The check was wrong. A server that had consented to stand in, and had no seat yet, was given a version by a mistaken recovery, and lost it.
It then became a stand-in, which may be empty, and a quorum of both configurations had the version without it. The check now allows just that case, as it already did for counters.

That run was stopped after some 70,000 seeds from 2500200000, with no other failure.

Near `1810e601`, 100,000 seeds from 2500300000 gave no wrong answer, and three missed progress:

| seed | |
| --- | --- |
| 2500378069 | The catalogue's proposal was lost while a member was dead, and the seed had no heartbeats, so the plan took a minute to replace it. A write-off needs every member. It still fails: a check that first waited for that replacement was less strict, and was not kept |
| 2500385276 | An add is refused again and again, after clocks were an hour apart. It looks like the open [horizon that is ahead](../bugs/horizon-ahead-refuses-updates.md), but that was not confirmed |
| 2500386121 | [A new bug](../bugs/new-space-waits-for-amnesiac.md), which is open |

## With logs

At `b9b18c42`, 18,000 seeds from 2700100000 passed. Of 9,000 with logs from 17000000000, at the old slowest copy rate, one [missed progress](../bugs/outbid-gc-blocks-the-next.md). With that fixed, it and 3,000 seeds from 2700500000 passed.

Just before that commit, 17000002743 failed the check of gapless copies. The check was wrong. An orphan had saved a value under `lost+found/`, and its shard had since written, expired and collected that name.
The check took the saved value for an old version of the place's. It now counts it as no record, and so still requires that the name was collected.

30,000 seeds from 2500400000 then passed. At `7ce810e4`, the first 70,000 from 2500500000 gave no wrong answer, and one missed progress.
In 2500520010 the last reads went to a server whose disk had gone back. It took itself for ready, and was then refused by a peer and wiped, with those reads under way. Nothing was changed for it.

## After the fixes to second recoveries

Of 100,000 seeds from 2900000000 at `9407b011`, only 2900081882 failed: an idle server held 230 items for its objects. Its index had eight names, one dead row and 16 slots that it no longer needed.
**A wrong guess:** that those slots were the excess. `8e3ab365` drops them, and the seed still fails, with 187. So either the index has names that the disk lacks, or the bound leaves some out. That was not traced.

A run from 2950000000 at `8e3ab365` was stopped after 60,000 seeds, for lack of time. In 2950037069 a space couldn't be made for a minute. That was not traced either.

## Tracing the seeds that were left

| at | seeds | failed |
| --- | --- | --- |
| `9ce92ed0` | 230,000 from 3000000000 | 3000003286 and 3000050627, both since fixed |
| nearly `480d9936`, with both fixes | 100,000 from 3001000000 | 3001000452 and 3001046268. Both fail at `9ce92ed0` too. The first is not fixed, and the second was a wrong check |
| `a9d50c33` | 60,000 from 3002000000 | 0 |

Each run was stopped for a newer build or for lack of time, so the counts are rounded down. None gave a wrong answer.

**2900081882 and 3000003286 were never about the index.** The check had one message for three limits, and we had guessed twice at the wrong one: those 187 items were allowed 350. The excess was one timer.
A claim rests for three times as long as it lasted. The server's timer had leapt by minutes during a claim, as in a pause, so the rests were 24 and 8 minutes. A rest now counts no more than a claim may last.
Each seed has the same trace with that fix, and ends sooner. The check now says which limit was passed, and names the callbacks.

**3000050627 could make no space with every member up.** Writing off the catalogue's lost proposal needs a tombstone GC. A member that had missed the proposal takes its tag once a majority has reported it unreadable.
But by then the pull from the first reporter has failed, so that member never answered the round, and the next came 10 s later. One earlier round was lost while a source was trying to retract the tag.
Such a pull is now repeated, up to three times. The seed's trace is the same until the first repeat, at 52.5 s, and then it passes.
A scene that restarted three members did not show this, for its write-off took under a second even without the fix. So the test is `TestAGCTakesTheTagThatAMajorityCannotRead`.

These are not fixed:

| seed | cause |
| --- | --- |
| 2950037069, 2500378069, 17000008681 | [A write-off needs every member](../bugs/lost-proposal-delays-new-space.md) |
| 2500385276, 3001000452 | [A horizon that is ahead](../bugs/horizon-ahead-refuses-updates.md). In replays, `sweptAhead` refused 167 and 92 updates |
| 2500386121 | [A founder with amnesia](../bugs/new-space-waits-for-amnesiac.md), which now has a test |
| 2500135914 | A lone damaged write, as above. It was not traced again |
| 2500520010 | As above, and as in 1600024782. A disk that had gone back counted as ready, and was refused by a peer 5 ms after it was sent three reads. The simulator has old disks meet every peer before the calls of its first healed phase, but not before those of its last |

### A check that asks too much of a newcomer

In 3001046268 a server "votes without" a version that it had before its disk went back. It had copied that version while it was warming, with no seat. After the rollback it warmed again, from a member that lagged, and was chosen.
The check fails as it enters the joint view, before its fill. All three old members have the version, and the lost copy was never a vote.

`neverCountedOn` allows just this for counters, but `standsInWithout` allowed it for plain objects only if the newcomer was a stand-in. Without that one condition, the seed passes every other check.
After [a second reader's review](../test-changes.md#since-9ce92ed0), that condition was dropped, and the function became `joinsWithout`.

## A retry beside a collected tombstone

At `27fe3807`, one of 100,000 seeds from 4000000000 failed. In 4000025810 a retry asked two members that had just forgotten a tombstone, while the third sent it back.
The query found nothing, so a guess that was too low passed for valid, and the write was acknowledged under it. That is fixed, and the seed passes. The fix has no model, and no test of its own. The four below fail without it too.

With that fix, four of 100,000 from 4100000000 failed. They are not traced.

```text
seed 4100001424 at 1m11.2s: no progress: after 1m0s, a space can't be made: too few servers confirmed the change in time; it is safe to repeat
seed 4100010768 at 18.140335s: s4 drops shard 1 while e6[1 5 4] may still need it
seed 4100066176 at 1m1.830388s: no progress: update 41 (add u1) fails with a majority healthy
seed 4100093900 at 1m8.3s: no progress: after 1m0s, s1 has not finished a handover of shard 2
```
