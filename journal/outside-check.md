# The promises, checked from outside

Done more than once, each time by someone who had written none of the code. The list comes from the design, the README
and `docs/`. `test/outside` uses only the binary, its flags and signals, and the public doors, with checkers of its own.

| promise | how it was checked | seen |
| --- | --- | --- |
| Atomic, through Go, WebSocket, HTTP, Redis and the command line; a delete is a write | Porcupine on short histories; a direct check on hot objects | held |
| Durable through kills, restarts, wipes and power loss | every object read back, into the same history; those of 1 to 64 KB through each region | held |
| Never a stale, invented or damaged value | each value's bytes fit one name and one put | held |
| *Unavailable*, and what a goodbye leaves unanswered, is never applied | no read or listing shows such a put; such a delete is left out of the history | held |
| *Unknown* lands at most once, and is never resent | it may take effect once, at any later time; one version a value | held |
| A failure is one of the documented kinds | any other error, status or exit code fails the run | held |
| A call ends by its deadline | the Go client's may be a second over; on separate machines the worst was 119 ms | held |
| Work resumes by itself | once healed: settled, and all readable and listable, each within 90 s | held |
| A drain exits 0, and only once its disk can go | wiped at once, also with no successor up yet | held |
| SIGUSR1 exits 75; no server exits by itself or spoils its own disk | exit codes and logs | held |
| An empty, old or twin disk never votes with less | the history; each ends with an id of its own | held |
| "Unchanged", 304, the cache and each object of a `GetMany` are as atomic as reads | recorded as reads | held |
| A version names one write, is the same at every door, and rises | compared across Go, WebSocket, HTTP and watches | **broken twice**, at first |
| A watch gives what a read could, never goes back, rides out faults, and ends on the last state | events are reads in the history; order by version; eight lasting watches | held |
| A listing has a lasting name once, and no unwritten or deleted one | paged listings against the writes | held |
| A deleted value never returns | 480 names deleted and rewritten throughout, until tombstones are seen dropped | held |
| The TypeScript client keeps the same promises | three Node processes make a quarter of the load and most of the watches, in the same history | held |
| Rotation turns no honest client away, and `retire` ends old tokens | all three steps, again and again during faults, with 10 s tokens and a leaked one | held |
| A token's limits hold over all doors, and the excess is not applied | five limits pressed at one server, beside the load | **broken once**, for watches |
| An upgrade loses nothing, and our own clients don't notice it | faults while two builds are mixed; then `restart --all`, when none of their calls with a 2 s deadline may fail | held |
| `recover` starts from the newest that a survivor has, and touches no other shard | survivors inspected first; each lost object's history is checked in two parts, the others' whole | **broken twice** |
| A backup has each object at least as new as when it began | taken during faults, restored elsewhere, and entered in the history as reads; a one-off | held |
| An `init` that is cut short can be run again, and makes one cluster | two rivals, while half the servers are killed or paused; a one-off | held |
| A server's own timeout is honest; an older build leaves a newer disk alone; an open cluster can be secured, and renewed | one probe each, before `754b55c` | held |

1. **Merged puts shared a version.** Fixed ([bugs.md](bugs.md)).
2. **A put can report a later version than its readers saw,** if it was overwritten while its offer was unanswered. Only the offer's
   verdict tells whether it was taken, and waiting for that costs time, or the outcome when it is lost. So the documents were changed instead,
   and the check with them: that version must be higher, a rival write must explain it, and no read begun after the put may return the value.
3. **A watch that the server ended still counted against its token,** unless the client unwatched it. Ours do, but the protocol doesn't ask it. Fixed.
4. **`recover` dropped what a stopped server had** ([bugs.md](bugs.md)). The first fix refused while that server was down, but lost the same data if asked again
   within 0.3 s of its start. `TestRecoveryAtASleeper` fails on that fix and passes on the second.
5. **A lone survivor that restarts can't recover,** and was told to run `init`. It must first meet any other server. The message and the runbook now say so.

At `e4dc664`, 74 probes with `curl` and the command line all got what `security.md` and `operating.md` say of tokens, prefixes, origins,
plain text, size and backups. They were not repeated.

**Promised, and not checked from outside:** the TypeScript client in a browser, `--http-cert`, the token limits `lists` and `bytes`, and what only
`test/faults` and the simulator cover: overload, failing disks, and the sleepers' attempt counts. The last eight rows of the table were checked on one
machine only, so without real power loss or clock jumps. No two builds yet differ in the protocol's version.
Old disks start only while their peers are up, and no more than a minority of disks is lost at a time, as the promises require.

## On one machine

Runs of 40 s on 3 to 8 servers, with 3 or 5 copies, half with credentials. Up to three faults overlap: kills, pauses, cuts, slow servers, restarts,
kills of the whole cluster, drains of one server or nearly all, empty disks, rollbacks and twins. A seed fixes the draws, not their interleaving.
The first 68 passed after the two findings above. With large values, so did 24 at `826f7f3` (seeds from 7010, 7020 and 7030), 6 at `4c3299f` (8100)
and 12 at `6ded228` (9000 and 9100). That last commit changes only where a socket option is set, and was not run on separate machines.

At `ecce1b4`, the last product code, with TypeScript clients in every run, 12 of the 35 with 5 copies, and three or four clusters at a time on twelve cores:

| test | runs, from seed | answers | what happened | result |
| --- | --- | --- | --- | --- |
| faults | 9, 11200 | 903,437 | 122 faults; 143,888 calls and 199,824 events were TypeScript's | held |
| rotation, and limits once | 6, 12100 | 587,998 | 19 whole rotations during 90 faults | held |
| upgrade from `0539f85`, disk format 1 | 4, 13101 | 914,641 | 20 faults while mixed, in two runs; 21 servers then upgraded in turn | held |
| upgrade from `e53306c` | 4, 13201 | 915,358 | 22 faults while mixed, in two runs; 15 servers then upgraded in turn | held |
| recovery | 12, 14200 | 709,712 | 29 shards lost, 2 with no survivor; `recover` was run 23 times, with its server killed, paused or cut off in each first try | held |

Two more runs took 9 backups during faults, and 12 clusters were founded during faults; all held.

Some 75 more ran on the commits from `e53306c` to `754b55c`, three of them with 9,600 names being deleted, and found no wrong answer under load. Six failed
through the check itself: in one Node was timed before it had started, in one a survivor's value was misnamed, and four were too tangled for
Porcupine. Two of those came from the first way of timing TypeScript's events. The records of the other two pass with the faster search [below](#tests-that-their-authors-changed).

## On separate machines

Nine three-core virtual machines, in three sites 40, 80 and 120 ms apart, each ran a server of a 3-copy and of a 5-copy cluster, with
credentials. A tenth, which no cut touched, ran `TestRemote` twice against each (once in the last two rows). The first three rows are from before [packs](packs.md).

| commit | shards | load | answers, 3 and 5 copies | drains, each wiped | power lost everywhere | packs seen | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `e4dc664` | 4 | 320 s | 454,045 and 427,685 | 60 | 3 times | | held |
| `7e14bee`, less a change to watches | 24 | 260 s | 311,609 and 309,700 | 56 | 3 times | | held |
| `80e7e53` | 2 | 190 s | 282,487 and 318,497 | 38 | twice | | held |
| `826f7f3` | 12 | 240 s | 610,451 and 591,928 | 48 | 3 times | 727 | held |
| `eff97fd`, the same code | 4 | 340 s | 920,822 and 878,952 | 80 | 4 times | 989 | held |
| `4c3299f` | 32 | 270 s | 830,553 and 815,161 | 70 | 4 times | 771 | held |
| `ecce1b4`, the last product code | 3 | 250 s | 229,899 and 194,356 | 8 | once | 275 | held |
| `ecce1b4` | 10 | 220 s | 254,004 and 219,316 | 44 | 3 times | 432 | held |

From `826f7f3` to `4c3299f`, a machine lost power, and its unsynced data, 108 times: 60 within half a second of a pack growing, and 43 within a second of one
being deleted. Five deleted packs came back. Overlapping with that were 5 cuts (3 one-way), 65 kills, 50 restarts, 57 pauses, 169 settings of a clock (from
30 minutes behind to 10 days ahead), up to 4% loss and 20% reordering, slow disks, drains of a whole region, and in each run one disk lost outright with 3 copies
and two with 5. 63,138 writes ended *unavailable* and 54,537 *unknown*. No server exited by itself or set a good disk aside.

After the run at `eff97fd`, bytes were overwritten in the packs of one running server of each cluster. Each set its disk aside within seconds, and 233,408 more answers held.

### Deletes during slow handovers

The two runs at `ecce1b4` added a one-off client that deleted distinct names, up to 1,700 a second in each cluster, a fifth of them written first. It read old
names throughout, and at the end read all that it had written and listed everything. It caught a value and a delete that were planted behind its back.

- **No wrong answer** in its 756,167 deletes and 263,676 reads, nor in `TestRemote`, where 14,475 writes ended *unavailable* and 11,160 *unknown*, and no call was over 5 ms late.
- **Tombstones went.** At the end of each load, 69 to 89 of 100 sampled were on no copy.
- **Drains finished.** Of 69, 52 exited 0 and were wiped. The other 17 were cut short by a kill or by power loss. Every cluster ended settled.
- In the first run a shard was 100 MB, and a site's machines were capped at 90 or 110 Mbit/s, or their disks at 8 MiB/s. Newcomers warmed for up to 44 s, and a burial
  cost none of them more than a second's copying. Drains took 16 to 52 s, and one, with 5 copies, 100 s: its newcomer started again three times, as other servers' drains changed the view or the plan.

The faults: a machine lost power 43 times (all at once during a one-way cut, and twice within 6 s just after disks were lost; one site alone), 6 cuts (4 one-way, 3 not along sites),
20 kills, 18 restarts, 18 pauses and one of a whole site, 171 settings of a clock, up to 3% loss, 10% duplicates and 10% reordering, disks of 300 operations a second, and in each run one disk
lost outright with 3 copies and two with 5. No server exited by itself or set a disk aside. `recover` was not run here.

## Other runs

| what | commit | seen |
| --- | --- | --- |
| the soak | `ecce1b4` | [a million seeds](simulator.md#the-soak) |
| `test/faults -full`, once: the overload tests alone on 32 cores, and the rest on twelve | `ecce1b4` | all passed. Three times capacity was offered in full, with at most 15 of 86,015 failures *unknown* and a peak of 1,584 MB; the hiccups had no refusal |
| `test/faults -full`, once, on ten cores of a shared machine | `eff97fd` | 23 tests passed, and **both overload tests failed**, on small reads only (below) |
| the same without those two, the sleepers and the death at every step | `4c3299f` | all 21 passed |
| the seven fuzzers of `store` and `wire`, 5 s each | `4c3299f` | nothing found, though three tried only about 1,000 inputs |
| the demo, a clean clone on two cores, empty caches | `2595999` | atomic, in 156 s with downloads and the build (223 s at `6ded228`, on a busy machine) |
| `./test.sh`, the same | `301e9ad` | passed in 650 s (1,006 s at `6ded228`, on a busy machine). The commit before it failed `TestOperatorsVerbs`, [since fixed](#tests-that-their-authors-changed) |
| one server killed, frozen or slowed, 4 runs each | `2d45a3b` | others' slowest success was 362 to 366 ms, and when slowed 395 to 399 but **once 583**, against 500 |

- *Three times capacity:* the generator, left four cores, could offer only 1.7 times. The servers met every other limit, with 190 of 983,200 failures *unknown*.
- *Hiccups:* the servers counted one refusal, where none is allowed. No call of 346,813 failed. A relay's own probes could be refused in a stall, which is
  [now fixed](bugs.md#a-stall-was-counted-as-an-overload). That they were the cause is an inference: six runs that logged each refusal, made to find out, all passed.

With 22 cores left to the generator, at `4c3299f`, *three times capacity* was offered in full and passed in every mix: at most 10 failures of 726,000 were *unknown*, and
the peak was 1,543 MB. Twenty more logged runs of the hiccups, on 8 to 24 cores, had no refusal.

The fix to the probes hides nothing. The test and the counter are unchanged, a probe is now served where it was turned away, and one that outwaits the line is still counted.
It has a price: a busy server answers a peek, so a relay learns that it is slow only from the read, after 300 ms or more. And a watch's wait or a listing is still
refused at once while a server's queue of disk reads is long. The hiccup test makes neither.

`bad-day.json --scale 0.1` once [lost data](bugs.md#repair-was-too-slow-for-a-bad-day-and-960-objects-were-lost). [Every run](../docs/performance-scale.md#six-servers---scale-01).

## The checks can fail

Each rule rejects a made-up history (`TestEveryCheckCanFail`), and the direct check agrees with Porcupine on random
ones. Servers were also built with a bug each:

| bug | caught as |
| --- | --- |
| a read trusts its own copy | not atomic; version went back |
| a read skips its propagation | not atomic, on hot objects too; watch went back. Missed by the first two seeds |
| a relay resends a write | one value, two versions |
| a write that may land is called unavailable | refused but applied; listed but never written |
| a scan trusts its own copy | listed after its delete. Missed by the first seed |
| a drain exits at once | shards lost. Missed by single drains, which repair covers; hence the mass drain |
| values get the wrong place in their pack | a server spoilt its own disk |
| a pack isn't synced (separate machines) | one power cut, and nine disks of 18 were set aside; objects unreadable |
| TypeScript resends a write that was sent | one value, two versions; not atomic |
| TypeScript calls a sent write unavailable | refused but applied |
| a TypeScript watch ignores what other calls saw | watch went back |
| a retired key still counts | a connection outlived its token's key |
| a restart exits at once | a client noticed. Exiting only 1.5 s after the advice to move was not noticed |
| `recover` keeps only the copy of the server asked | not atomic. Missed by two seeds of three, probably as that server was the survivor |
| (a record) a backup is dated 2 s after its end | not atomic |

Eleven bugs were planted in the packs for the store's own tests, and **five got through**: emptying a pack undoes a newer write, a pack is deleted
while on offer or before its commit, an offer outlives its pack, and a read fails when its pack goes. The code was right. `pack_race_test.go` now catches each.

## Tests that their authors changed

Each was judged by someone who wrote neither it nor the change. From `0539f85` to `6ded228`:

| change | as strict? |
| --- | --- |
| `mesh/clock_test.go`: 2 ms is required only of pings carried by hand | **No.** Over sockets a clock could be a second out, so nothing tested the real time stamps. Now it is 2 ms there too, plus what the measured trip exceeds 40 ms by. That passed 8 of 8 beside 110 busy loops, and fails if a pong's travel time is ignored. A third person found it stricter than the form before it, whose assertion it keeps |
| simulator: founding has no wipe, and may run `init` again | Stricter. It runs again only if none reported success. A founder may be absent, but then a majority of each shard must have synced the charter. Three planted bugs replace one |
| simulator: the leak check leaves padding out | Yes. A number has no leading zeros, so a value counts for what it did before it was padded |
| `store/format_test.go`: the fuzzers put the decoder's two halves together themselves | Nearly. It is now the test, not the decoder, that rejects bytes after a head. The digest covers those at every start |
| `store/folder_test.go`: the newer format is 3 | Yes: 2 is the current one |
| `node/admission_test.go`: the model has the line | Yes: the same stories and limits, and two more. It always waits the full 1.25 s, so a deadline under 2.5 s isn't modelled |
| the sleeper's allowance is fixed before it waits | Stricter |
| the core may import `hash/maphash` | Yes: it decides only the order of a listing that is then sorted |
| a copied disk shares packs by hard link; gossip's and the wire's tests | Yes: the same assertions |

From `e53306c` to `9e6e4cf`:

| change | as strict? |
| --- | --- |
| `store/crash_test.go`: a log is reused by a rename and an open | Yes: those are the in-memory disk's own two steps, and power can now fail between them. Both power-cut tests fail if commits aren't synced |
| simulator: `recover` first hears from every running server | Yes: the server does so too, and the same values are required after it. It fails if only one survivor's copy is kept |
| simulator: a scene may choose its mix, a process may be made busy, and a trace has three more messages | Yes: only additions. Each of the three new scenes fails with its fix taken out |
| `checkBySearch`: deletes of unknown outcome land in the order that they began, and only two reads of a value are kept | Yes: any other read must overlap the time between those two. Old and new agree on 100,000 random histories by its author, and on 200,000 by its judge, 15,240 of them wrong |
| `test/outside`: the token and the authority are read at each use, and Redis's `NOAUTH` is a refusal | Yes: chain and name are still verified. `NOAUTH` passes only if the token has since changed, and that write must then never appear |
| `test/outside`: TypeScript's calls bring their own end time, each client has lasting watches, and a record may be amended | Yes for the existing tests: other doors are timed as before, and only the test of recovery amends |

At `30f1eb9`:

| change | as strict? |
| --- | --- |
| `TestPages`: its wait for a move can now be met by the page's line for one that has ended; a staged page test and an assertion in the simulator are added | **No.** With the server giving the overview no moves, it failed before and passed after. `TestOverviewNamesAMoveUnderWay`, by the judge, now holds a real drain still and requires its exact flow. That fails if moves are dropped in `Health`, `survey` or `overview`, or if `from` is renamed, and passed 120 of 120 on crowded cores. The slow newcomer's scene still fails without `announceWarming`. The new line is a net count from whichever server answers: fed a later look that lags an earlier one, it names the receiver as a giver, and it misses a move made while a tab was hidden for over 10 s |

One change was **not** judged by anyone else. `TestOperatorsVerbs`, which makes no fault, asked any server for its status after waiting for only the first to settle. It now waits for
all, with the same assertions. On crowded cores it failed 12 runs of 106 before, and none of 109 after.

Earlier ones:

| change | as strict? |
| --- | --- |
| simulator: a pool of empty buffers isn't counted | No: it could grow for ever. Now only eight are free |
| simulator: `checkDrop` ignores unsent proposals | No: it ignored sent ones too. Now they count, with a planted bug |
| simulator: merged writes may share a version | No. Forbidden again, with a planted bug |
| simulator: a read may return a version that no disk stored | Yes: it still needs one value a tag, and a majority at or above it |
| simulator: "absent" stands for the newest dropped tombstone | Only with the history check, which needs a read to land. Now storing a value below a dropped tombstone fails at once |
| simulator: a passed-on message isn't held to its passer's disk | Yes, as it must repeat what was just received |
| simulator: an init that a crash split ends in a wipe | No. Since [fixed](founding.md), and the wipe is gone |
| simulator: a twin is removed before it takes a new shard | No: it avoids an undetected case. Now listed as such |
| simulator: 200 ms for gossip before the last calls | Yes for answers; it excuses only an *unknown* that promise 3 allows |
| simulator: the sleeper counts rounds | Yes: rounds are what is promised, and attempts are still counted |
| `test/faults`: the foreign server is founded elsewhere | Yes: the same limits |
| `TestAGateStaysOpen`: a stall of 1.2 s, not 1.5 | **No.** At 1.5 s, 1,210 are refused. Since restored, and the gate fixed |
| the demo: 128 shards and half the rate | **No:** the same verdict on an easier task. The old demo, run once on two cores that gave it under one, again missed every notice and lost majorities, with no wrong answer. Left open |

The first forms of the sleeper, every-step, version and page tests were never committed, so those were judged from their authors' accounts.

| change | was the old test wrong? | now |
| --- | --- | --- |
| `TestAGateStaysOpen`: a stall of 1.2 s, not 1.5 | No | 1.5 s again, and it passes |
| overload: 2 GB with the default cache, not 1.5 GB with 16 MB | No. The new one is tighter once the cache is full, but the short form and the small reads never fill it | Both are run, and only a full cache may pass 1.5 GB |
| overload: the generator stops at once when behind | Yes: it timed recovery while load was still coming. But the new one could offer less unnoticed: [one run](overload.md) offered 2.0 times capacity, not 3 | Every operation is offered, recovery is timed from the last, and the full form fails below 2.5 times |
| the sleeper test waits 7 s before reconfiguring | No: the wait hid that a woken server walks through the views that piled up in its sockets | No wait. After a freeze of over 5 s a server drops its old links unread. It entered 1 view in four runs, against 3 in three runs before (limit 4). The first failure was not reproduced |
| the every-step test retries a step that its victim skipped | Yes: majorities may finish without the victim | As strict. Every step still needs a real death, within 13 tries, and the missed tries are checked too |
| `TestPages`: 2,048 shards, not 64 | Yes: it asked a page that looks twice a second to show a shorter move | As strict: the same assertions on more work. It is still a race, with more margin |
| `checkVersions` excuses a put that reports a later version than its readers saw | Partly: the documents said that a version names one write, which holds, and not that a write has one version. But it excused puts that nothing had overwritten | It now needs an overlapping write that can have done so. **Still weaker than the first form** |

## Reading the protocol

No schedule was found that gives a wrong answer or loses a write, in `register`, `chain`, calls, vouching, the engine or `socket`, nor later in packs,
the syncs, the tables of names, spare connections, founding, the line at the gate or the last changes to drains and resending. The three tombstone rules that had no
test are all needed, and each now has a script (`register/script_test.go`, `chain/bury_test.go`).

Nor was one found in the changes up to `ecce1b4`: newcomers that hold burials off, repeated burials, probes, recovery and ended watches.

Since `4c3299f` a newcomer warms from its neighbour even if that one is slow. A connection that is reset in mid-handshake is logged as a question about credentials.

Four things that an earlier reading found are fixed: small packs had [no bound](packs.md), a fenced message was dropped in silence, one burial a minute fell behind
steady deletes ([tombstones.md](tombstones.md#burials-and-newcomers)), and burials could [starve a slow newcomer](bugs.md#steady-deletes-kept-a-slow-newcomer-from-ever-finishing).

These still cost time. The first two were seen at `ecce1b4`, once each, on a busy machine, with one shard of 100 MB and regions 40, 80 and 120 ms apart:

- **Burials keep up with about 700 deletes a second in one shard.** Well beyond that they fall ever further behind: under writes each one's fill lists the whole shard,
  and `Entries` sorts it again for every page. Offered 4,000 a second, a shard had 170,000 tombstones after a minute, one change of view took over 20 s, operations
  slowed several times over, and a drain had not finished after 58 s. No answer was wrong. At 400 and 750 a second, drains took 5 and 8 s.
- **A newcomer of a build before `6535dd3` doesn't say that it is warming,** and newer members no longer guess it. Under steady deletes one started again 13 times, until the
  backlog was buried. So in an upgrade, start newcomers on the new build.
- Any other change of view still costs a warming newcomer its copy, as when two regions drain at once.
- From reading: a watch that the server ended gives its token's place back when its own connection next starts a watch, unwatches or closes. Until then another connection can't have it.
