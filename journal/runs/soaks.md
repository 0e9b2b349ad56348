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
The seed fails the same check at `fe4c0029`, before these changes. The cause was not looked for.

## With spaces, homes, chains and transactions

At `4417ad07`, 30,000 seeds from 2400000000 gave no wrong answer, and two missed progress: in 2400016302 and 2400020239 no space could be made for a minute.
Both have five copies and damage on four disks, like [`lost-proposal-slow-to-write-off`](../bugs/lost-proposal-slow-to-write-off.md). They were not traced further.

## A worse disaster, and a lost proposal

At `51ebd7421`, of about 33,000 fresh seeds from 9100000000 only 9100032727 failed, and the run was then stopped. It and one of [the worse disasters](../disasters.md) were traced at `93ac5fd03`.

9100032727 made no progress: a place's lost proposal was not overruled in 20 minutes. That was [a bug of the product](../bugs/lost-proposal-beside-member-behind.md), which then showed on real servers too. The seed passes with its fix.

In 8500000012 an update is applied twice. The oracle is right, and it is the open bug of [a slow heir](../bugs/slow-heir-repeats-update.md):

1. The seed's clocks are up to an hour apart, and all count as confirmed. Update 6, a put, gets its id from s2's clock. Its attempt through s2 waits at s3.
2. Another attempt is applied, and acknowledged. A delete follows it. s3 has the delete, but no proposal with the put's outcome.
3. The other members are lost, and s3 becomes the heir. Its clock is 471 s behind the id, so the waiting attempt passes for one from after the recovery. It is applied again, above the delete.

Ordinary disasters avoid this by an outage that is longer than the clocks are apart (`outlastSkew`). The worse ones don't.

## A survivor that a second disaster took

At `423a2fdf`, 8000000557, 670, 705 and 974, and 8500000360, failed because an heir lacked a version that had "survived". The oracle was wrong. In the first, which was traced, an only heir reboots, and the oracle notes what survives of its shard.
A second disaster then wipes that heir, and the note stayed. It is now struck out, and all five pass.
8000000784 and 8500000488 miss progress: "a server has not heard of the recovery". They are traced below.

## More seeds with disasters

At `380ba9f8`, 2,500 seeds from 8000000000 had one failure, and so did the first 1,319 from 8500000000. Those two were traced, with the ones that were left from before.
One other, 8000000761, was [a bug of the product](../bugs/heir-reads-before-sync.md). For the first three rows, each seed passes at its commit with only the corrections of the oracle added.

| seed | at | what the trace shows | what changed |
| --- | --- | --- | --- |
| 8000000784, 8500000488 | `423a2fdf` | A rebooted only heir forces its own view, and crashes before it has synced or sent that. The oracle had begun an era that nobody had, so its operator never repeated the command | A forced view that is on no disk counts only while a running process has it. The repeated command succeeds |
| 8000000552 | `4d9e6878` | The heir is destroyed during the command, 60 ms before the view is forced. No server could know, and a death just afterwards would leave the same. The next command recovers the shard | A lost server may get a seat if it died after the command began, and gossip still lists it |
| 8000001532 | `380ba9f8` | The members release an orphan, and 41 ms later they are all lost. Its server drains and is wiped before it has synced the drop, so the oracle still counted that copy as a survivor | A copy that was dropped before the loss doesn't count once its disk is gone. If it comes back in a crash, it still does |
| 8500001317 | `380ba9f8` | Idle servers keep a timer. Two overdue proposals can't retire, as their promises are 49 minutes ahead, and each member looks at them every second. The simulator's coarse timers pass for stalls of 1.6 s, so expiry yields all but one turn, and polls once after each look. No message is sent, and no answer is wrong | Nothing. The check is as it was, and such a seed can fail again |

Two more failed at `567090cb`. 8000000607 was [another bug of the product](../bugs/outdated-proposal-hides-versions.md). In 8000000776 an add is told of a version that the oracle [wrongly counted as given up](../bugs/oracle-gives-up-a-version-that-was-built-on.md).
The heirs hold that version's successor, and the oracle gave up every version that they did not hold, even an ancestor.

By the code, a real `recover` doesn't wait for the sync of the forced view either. If its server crashes just then, the command may have reported success, and must be run again. That was not tried on real servers.

## 200,000 at `50514f07`, and the ranges that those leave out

An ordinary range has no logs and no disasters, and the engine has seeds of its own. So those were run too.

| at | seeds | failed |
| --- | --- | --- |
| `50514f07` | 200,000 from 41000000000: 14.6 million operations | 3 |
| just after `9cfb4108`'s changes | 12,000 with logs, from 17100000000 | 1 |
| the same | 3,000 with disasters, from 8100000000 | 0 |
| the same | 3,000 with worse ones, from 8600000000 | 3 |
| the same | the engine's first 20,000 | 0 |

The second build was rebased before it was merged, so its seeds may take other courses now.

| seed | what the trace shows | what changed |
| --- | --- | --- |
| 41000019084 | A far copy confirms nothing, and writes stop for 30 s. The only spare counted as sick, and so was never tried | [Fixed](../far-seat.md) |
| 41000085784, 41000173644 | An add ends unknown. Two of five members are down, and in every round the sequencer asks them all to check their sweeps | Nothing. It is [the open bug](../bugs/horizon-ahead-beside-dead-member.md) |
| 17100000601 | A far copy is marked as gapless, and lacks a version of a log's head. An expiry had made that, and a far copy makes its own expiries | The oracle allowed that for deletes alone. It now does for a head that only moves past entries that are gone or overdue |
| 8600001940 | A call from before the loss fails its condition on a version that no heir has. The heir had its outcome, and a later plain delete | The oracle called that version given up, though it was only overwritten. Calls from before the recovery may now find it |
| 8600001945 | The operator recovers a shard at one server, and 20 ms later at another, which is cut off from the first and hears of nobody. The first then confirms a write | Nothing. These are [rival recoveries](../disasters.md#what-these-seeds-leave-out), which the oracle has no rules for and the operator is meant to avoid |
| 8600002008 | The clock passes an expiry 1.5 s early. A recovery had left one heir, whose wall clock was an hour ahead like those of most survivors, and all restarted twice | Nothing. By reading, most clocks were wrong alike at a cold start, which is [not promised](../../docs/conditions.md#the-cluster-clock). The clocks' claims were not traced |

**The sequencer that never rested** ([logs](../logs.md#what-the-checks-found)) did not show again: not in those 12,000 seeds, nor in the first 8,000 with logs at `ed6f3a88`, where it was written down. So it is still untraced.
Nor did it in 4,000 from 17200000000 at `59019b4a`, with every seed's clocks forced up to an hour apart. None of those failed.

An earlier try of that run never ended, and took over 60 GB. In 17200002613 the new allowance for a log's head counted through every index between a deleted log and its successor. `4a87cbee` mends that. Cap a soak's memory.

### At `59019b4a`

One of the first 50,000 seeds from 43000000000 failed. In 43000047114 a far copy confirms nothing, and a write ends unknown after 30 s beside a healthy spare.
The only member that timed the write counted itself as short of CPU. Such a member gives no verdict on the far copy (`fitSince`), since the delay may be its own, and nobody else had one. It is not fixed.
A sick member could judge by a large probe that another far server answers in time. That is untried.
