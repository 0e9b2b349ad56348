# The promises, checked from outside

This page has the check up to `4d7cf3e`, two sections on what came after ([deaths and updates](#deaths-retries-updates-and-places), [replays and sweeps](#replays-witnesses-and-sweeps)),
[the check of `df64802`](#the-check-of-df64802), [that of the event loop and the log](#the-event-loop-the-log-and-the-order-of-calls), [that of `d917d35`](#the-check-of-d917d35),
and **[the last, of `2f22c6a` and `216942b`](#the-last-check)**.
It was done more than once, each time by someone who had written none of the code. The list comes from the design, the README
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

1. **Merged puts shared a version.** Fixed ([bugs.md](../bugs/earlier.md)).
2. **A put can report a later version than its readers saw,** if it was overwritten while its offer was unanswered. Only the offer's
   verdict tells whether it was taken, and waiting for that costs time, or the outcome when it is lost. So the documents were changed instead,
   and the check with them: that version must be higher, a rival write must explain it, and no read begun after the put may return the value.
3. **A watch that the server ended still counted against its token,** unless the client unwatched it. Ours do, but the protocol doesn't ask it. Fixed.
4. **`recover` dropped what a stopped server had** ([bugs.md](../bugs/earlier.md)). The first fix refused while that server was down, but lost the same data if asked again
   within 0.3 s of its start. `TestRecoveryAtASleeper` fails on that fix and passes on the second.
5. **A lone survivor that restarts can't recover,** and was told to run `init`. It must first meet any other server. The message and the runbook now say so.

At `e4dc664`, 74 probes with `curl` and the command line all got what `security.md` and `operating.md` say of tokens, prefixes, origins,
plain text, size and backups. They were not repeated.

**Promised, and not checked from outside:** the TypeScript client in a browser, `--http-cert`, the token limits `lists` and `bytes`, and what only
`test/faults` and the simulator cover: overload and the sleepers' attempt counts. The last eight rows of the table were checked on one
machine only, so without real power loss or clock jumps. No two builds yet differ in the protocol's version.
Old disks start only while their peers are up, and no more than a minority of disks is lost at a time, as the promises require.

## Deaths, retries, updates and places

These promises are newer than `4d7cf3e`. They were checked on one busy machine, with 3 and 5 copies, and credentials in half the runs.
The usual load now also has clients that route by the shard map, and headsets that walk between places.

| promise | test, and how | seen |
| --- | --- | --- |
| A retried write takes effect once | `TestRetriedWritesTakeEffectOnce`: the Go clients' connections lose replies, and deliver requests up to 12 s after the client has gone elsewhere, while servers fail | held |
| A put returns the version that its readers see | every history. A put with no version must have been overwritten, and fails a run that has one death at a time | **broken once** (1) |
| One death fails no operation | `TestADeathFailsNoOperation`: servers are frozen, slowed, killed and silently stopped in turn. No call with a 10 s deadline may fail, at any frontend but the victim's | held for plain calls; **broken twice** for updates (2, 3) |
| Deaths 3 to 4 s apart lose nothing | `TestDeathsCloseTogetherLoseNothing`: a majority of one shard's members, with no replacement up | held |
| A client can't hurt others by its ids or times | `TestForgedRetriesHurtNobodyElse`: one id and any times on the hot objects, and 1,000 writes parked at each server | **broken once** (4) |
| The number of copies can change | `TestChangingTheNumberOfCopies`: by turns during faults; once settled on five, two members die at once | held |
| A damaged value costs no shard and no disk, and a drain's exit 0 is true | `TestDamagedValuesCostNoShard`: flipped bits, then a drain and a death | held |
| A drain exits 0 | every run with faults | **broken once** (5) |
| A full cluster refuses growth, and serves reads and deletes | `TestAFullClusterDegrades`: the disks or the memory for names, with a power cut while full | held |
| Conditional writes, adds and expiry are linearizable with plain calls | in most runs, through Go, TypeScript, HTTP, Redis and the command line: Porcupine on contended objects, and exact totals on hot counters | held |
| An object expires unread, under a watcher, and while it is being added to | the end of those runs | held, after (6); **broken** by a mass expiry (7) |
| A place's state is a read of each name, and its watch ends on the last state | states and changes are reads in the history, as are server-sent events | held |
| Redis commands on one key take effect in order in a pipeline | in most runs: seven commands on each of eight keys, and an `MGET` | held |
| A wrong clock leaves nothing behind | `TestAWrongClockLeavesNothingBehind`: hours or days out, then set right | held |

1. A put returned no version after one death, because a member that had just left by a handover counted as a second missing one.
2. A conditional write whose first attempt had failed unheard was refused for ever under its id, once its condition held.
3. An add was refused just as gossip gave a dead server up. The cause is inferred: a peer that had just been forgotten passed for an older release.
4. Writes whose lease began 50 s ahead held the server's permits while they waited. One client stopped all writes at a server.
5. The loser of a twin never finished a drain, since the winner kept the id of its set-aside disk in use.
6. By reading: an expiry was conditional on the version, so a counter that was being added to would never have gone.
7. By a one-off: 100,000 objects that fell due at one instant stopped three servers from answering for over 21 s.

At `bae9dc3`, 1 to 4 and 6 were fixed, and had not recurred. 5 was not yet fixed. 7 no longer hurt other clients, whose slowest put took 85 ms,
but those objects had not all gone after 90 s. One HTTP read, at a healthy server on a machine with a load of 148, lost its connection for a reason that is not known.

About 235 runs with fresh seeds were made while the code was changing. None gave a stale or invented value, lost an acknowledged write or applied one twice.

The new checks can fail; only those of wrong clocks and of server-sent events were not shown to. `4d7cf3e` fails the tests of one death, of close deaths and of damaged values, and the rule on versions.
Made-up histories fail each rule for updates (`TestEveryCheckOfAtomicsCanFail`). And servers were built with a bug each:

| bug | caught as |
| --- | --- |
| a server takes a client's retry for a first attempt; a retry takes a new tag without looking | not atomic; one value, two versions |
| an update that is sent again is applied again; a swap ignores part of the version | read-modify-write not atomic |
| an expiry is conditional on the version | a counter that is being added to has not expired |
| an expiry is unconditional | read-modify-write not atomic. Missed by three seeds at first, so objects are now rewritten just as they fall due |
| a write that is refused as full is applied | refused but applied |
| `status` says settled before the copies have changed | a shard has the wrong number of copies; shards lost |
| a name's tag is ignored | not listed exactly once |
| a place's state comes from the server's mirror, unchecked | not atomic; version went back |
| a place's watch leaves deletions out | the watch has stopped short |
| a pipeline doesn't order the commands on a key | a wrong reply |

**Not checked from outside:** Redis's `SCAN` and notifications, the C# client, routing and places in TypeScript, and every figure for speed.
Above, a silent death is a stopped process, whose kernel still acknowledges packets. Only the runs below had separate machines and real power loss.

### At `e47dd21`, on separate machines

At `e47dd21`, nine two-core virtual machines, in three sites 40, 80 and 120 ms apart, each ran a server of a 3-copy and of a 5-copy cluster, with
credentials and 12 shards. A tenth ran `TestRemote` against both. That test now also makes conditional writes, adds and expiring objects, and watches places.

| run | load | answers, 3 and 5 copies | and on updated objects | result |
| --- | --- | --- | --- | --- |
| 1 | 205 s | 274,795 and 268,325 | 60,063 and 55,867 | **failed, through the check itself** |
| 2, the same faults | 205 s | 276,794 and 273,402 | 57,237 and 57,221 | held |
| 3, with wrong clocks | 120 s | 170,030 and 166,471 | none | held |

In each of runs 1 and 2, three machines died 6 s apart, one in each site: each was cut off from all, lost power, and came back empty. Power was also lost, with unsynced data,
by one machine, by a site, and twice by all, once a second into three drains. There were three cuts (two one-way, one not along sites) and a pause of 7 s.
Run 3 had clocks from 5 minutes behind to 10 days ahead, two such deaths 4 s apart, a one-way cut, and power lost everywhere.

Of 38 drains, 26 exited 0 within 7 s and were wiped at once, and power loss cut 12 short. No server exited by itself or set a disk aside, and both clusters ended settled.
In runs 2 and 3, 9,855 plain writes ended *unavailable* and 6,559 *unknown*, five puts had no version, and no plain call of the Go client was over 4 ms late.

In run 1 the last states of the watched places differed from the check's own reads, in 1 to 7 names of each. That used up the time for the checks of expiry, which failed too.
No rule on the histories was broken. The check took a read that timed out for an absent object, and one read in 30 has a deadline under 100 ms. Its readers also shared one memory
of the last value read, so an "unchanged" could be given another name's value. That fits both names that differed in value: every copy had what the watch showed.
Now each reader has its own, repeats its read until it is answered, and enters it in the history. It still fails if the client leaves a place's deletions out.

Not covered here: updates under wrong clocks (their check assumes that nothing expires early), the TypeScript client, packet loss, slow disks, `recover`, and
shards of over a few MB. These runs don't require that a death fails no call.

## Replays, witnesses and sweeps

`64e18f3` has replay protection, witnesses for five copies, the vote file, sweeps of expired objects and the retraction of damaged writes.
It was run with fresh seeds and credentials, two clusters at a time on two cores each, beside a whole run of the tests.
About half the runs had five copies, and half kept tombstones as long as in production (`-shipped-gc`).

**97 runs passed, and two failed before their load began.** The 97 had about 700 faults, 5.2 million answers on plain objects and 756,000 on updated ones.
In each of the two, one server could not start because its port was in use. Other tests were using the same range of ports, but the port's holder was not found. Those seeds were not run again.

| promise | runs, and what they do | seen |
| --- | --- | --- |
| 1 and 2: atomic and durable, with updates, watches, places and listings | all; 16 with random overlapping faults, and 6 with damaged values | held |
| 3: honest errors, and no call of our clients a second late | all | held. The latest call was 314 ms over |
| 4: any server can be replaced | drains in most runs; 4 changes of copies, 4 twins, 4 upgrades from `4d7cf3e` | held |
| 5: a death fails no call | 6 of one death at a time; 6 of deaths 3 to 4 s apart | held, but see below |
| the same with two of five dead at once, or every member killed and started | 6 and 6 | held, and every put had its version |
| a write takes effect once, though it is late, replayed or forged | 6, 6 and 4 | held |
| a put returns its readers' version | all | held. 19 puts had no version, in seven runs with overlapping faults or a lost majority. Each had been overwritten; that a majority was missing each time was not checked |
| updates stay in order while clocks jump, and resume when they are set back | 6 with other faults, and 4 without | held |
| rotation, a full cluster, and `recover` | 5, 4 and 4 | held |
| nobody is shown an object after its time, and a rewritten one stays | one more run each, of 50,000 and 30,000 objects | held |
| an object goes within a second of its time | the same, and one of 58,000 | **not in a mass expiry on two cores:** watchers heard after up to 1.9 s, and the 58,000 had gone after 5.9 s. Since `c79e136` they hear [within 0.5 s](../../results/updates.md#reads-that-hasten-the-sweep) |

One more run each of the limits, a recovery at a sleeper, power cuts under a time to live, adds under wrong clocks, one replayed put and an upgrade with faults also passed.

Two defects were found on the way to this build, and both are fixed:

1. Once the cluster clock had gone back, an object took no update from our clients until the clock caught up. `TestUpdatesHoldWhileClocksJump` found it.
2. The first fix started the clock from the time bound, which restarts push ahead. Four power cuts then made objects expire 2.8 s early, with every clock right. Reading found it, and `TestRestartsDoNotHurryExpiry` shows it.

Two things are open, both in `TestADeathFailsNoOperation` with seed 0:

- At `c59de3c`, on one core, the cluster once took 60 s to settle after a server had been frozen and slowed. The test allows 90 s, and other runs took 3 to 16.
- Three runs were made to trace that, on a core that two other clusters shared, and **two of them failed**. Four Redis calls at healthy servers ended after 1.1 to 1.7 s with no answer, and one
  TypeScript call was 1.1 s late. The Redis driver's own limit of 1 s for a connection is the probable cause, but that is an inference. No answer was wrong.

The new checks can fail. `fee79af` fails those of replays, of restarts and of clocks that are set back, and a server whose expiry is unconditional fails that of rewritten objects.
`fee79af` passed the check of two deaths among five twice, so that check has not been shown to fail.

Reading found no wrong answer or lost write in the changes since `fee79af`: replays, witnesses, the vote file, sweeps, retraction, votes that cross a change of view, hedged fills, admission and the store's spare records.

### At `64e18f3`, on separate machines

At `64e18f3`, nine two-core virtual machines, in three sites 40, 80 and 120 ms apart, each ran a server of a 3-copy and of a 5-copy cluster, with credentials
and 12 shards. Their CPUs were about 90% busy. A tenth machine, with no added delay, ran `TestRemote` against both. Each run was made once.

| run | faults | answers, 3 and 5 copies | and on updated objects | result |
| --- | --- | --- | --- | --- |
| 70 s, `-no-failures` | a silent death; two at once in one site; every process killed and started | 82,270 and 75,571 | 17,290 and 15,790 | held. No call of the Go client with a 10 s deadline failed, and the slowest took 2.7 s |
| 180 s | silent deaths 5 s apart, one in each site; power lost by a site, and twice by all, once during three drains; two cuts, one of them one-way; a pause; drains under packet loss and beside a slow disk | 191,031 and 181,578 | 40,402 and 36,068 | held |
| 90 s, `-wrong-clocks` | clocks 5 minutes behind, and 8 s and 10 days ahead; a silent death; a drain and a one-way cut; then clocks set right, and power lost by all | 109,035 and 102,863 | 23,643 and 21,118 | held, and adds resumed |

A silent death is a cut from all others, a loss of power, and a return with an empty disk. A loss of power drops unsynced data.
Of 18 drains, 12 exited 0 within 7 s and were wiped at once, and power loss cut 6 short. No server exited by itself or set a disk aside, and both clusters ended settled.
Every put that succeeded had a version, and no plain call of the Go client was over 5 ms late.

Not covered here: the TypeScript and C# clients, replays, damaged values, `recover`, and shards of over a few MB. Tombstones were kept as in production, and few were seen to be collected.

## The check of `df64802`

`df64802` adds turns among rival swaps, withdrawal from single shards after damage, a named second hop, late drains and hastened expiry.
Its production build ran on nine two-core virtual machines, in three sites 40, 80 and 120 ms apart. Each had a server of a 3-copy and of a 5-copy cluster,
with credentials and 12 shards, and their CPUs were 80 to 95% busy. A tenth machine, with no added delay, ran `TestRemote` against both. Every run had new clusters.

| run | faults | answers, 3 and 5 copies | and on updated objects | result |
| --- | --- | --- | --- | --- |
| 85 s, `-no-failures` | three silent deaths 20 s apart; every process killed and started | 110,510 and 109,196 | 22,131 and 20,721 | held. The slowest call took 1.8 s |
| 68 s, `-no-failures` | twice, three silent deaths 3.5 s apart, one in each site | 90,529 and 86,038 | 17,491 and 16,482 | held. The slowest took 0.9 s |
| 104 s, `-no-failures` | in turn, a disk of 20 operations a second, one that fails all I/O, one frozen for 14 s, and one of 1 MiB/s | 143,776 and 141,797 | 28,482 and 26,054 | held. The slowest took 2.9 s |
| 52 s | a disk filled in three steps; another filled at once, and its servers started while it was full | 76,059 and 73,762 | 14,534 and 13,079 | held |
| 156 s | three cuts, one of them one-way; power lost by a site, and twice by all, once during three drains; drains, some short of notice; a pause | 190,257 and 189,450 | 35,922 and 34,858 | held |
| 165 s | power lost by all; five stopped machines' files damaged in turn; a silent death and a drain while values were damaged | 99,890 and 124,241 | 26,881 and 27,383 | **failed, through the check itself** |
| the same, with the script corrected | | 211,695 and 190,209 | 38,619 and 35,388 | held |

In the six runs that held, no answer was wrong, no plain call of the Go client was over 63 ms late, and every cluster ended settled.
Three puts had no version, all with five copies in runs that lost power everywhere. Each had been overwritten; when they were made was not recorded.

A one-off client ran beside each. It wrote 2,000 to 6,000 objects first, read them throughout, and at the end found every one intact through each region.
It also let 60 objects at a time fall due. All 20,293 answers from half a second before their time had the object, and none of 20,691 from 0.1 to 0.3 s after it did.
For the full disks, `TestRemote` was built to take *full* as a refusal, which must then never be applied. That change was not committed. Someone else read it only afterwards: it applies the rule that `TestAFullClusterDegrades` already has.

| a server's disk | what it did, with 3 and with 5 copies |
| --- | --- |
| slow | ran on |
| nearly full | refused growth, and then puts |
| full, failing or frozen | exited 1 (the frozen one when it thawed), and came back with its id |
| bits flipped in its files of values | kept its id, and fetched the damaged values that it met |
| a bit flipped in a table's data, or in every table's footer | rebuilt its store within a second, and kept its id and votes |
| both keys of some objects damaged | kept its id, and withdrew from that one shard. The cluster had settled 4 s after its start |
| its largest table cut in half, or its manifest damaged | set the disk aside, and joined as a new server. The cluster had settled within 10 s |

Of 18 drains, 8 exited 0 within 13 s and were wiped at once, and power loss cut 6 short. The other four had 6 s of notice and a link of 40 Mbit/s, and were killed after 7 s.
By then `status` said that every shard could lose another server.

**The failed run.** Half a second after the power loss, the script took killed processes for running ones, and did not start five of the nine machines. One stayed down to the end.
The damage then fell on shards that had no majority, and one shard of each cluster lost it for good. Those shards refused, as they must, and no rule on the histories was broken.
The correction changes only how the script tells that a process runs. Someone who had not written it found it as strict, and the same faults were run once more.

**One defect was found,** in a rehearsal on one machine at `2cca8e8`. A server announced a restart, found its disk damaged, and came back under a new id. Its peers waited three minutes for the old id, and
meanwhile four shards had no margin. A second damaged disk then cost three of them their majority. `df64802` ends that wait, and the last row above tests it.
The rehearsal also showed that in a small store a table that is cut short costs the whole disk, where [the promises](../../docs/conditions.md#disks) suggested only some shards. That is still so, and they now say it.

**Clock jumps were not run on separate machines at this build.** On one machine, `TestUpdatesHoldWhileClocksJump` held once with 3 copies and once with 5 (seeds 41002 and 41004),
over 30 jumps, 85,169 answers and 18,102 on updated objects.

Not covered here: the fairness of turns, a mass expiry, overload, hostile callers, replays, packet loss, `recover`,
the TypeScript and C# clients, or shards of over about 10 MB.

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
credentials. A tenth, which no cut touched, ran `TestRemote` twice against each (once in the last two rows). The first three rows are from before [packs](../packs.md).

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
| the soak | `ecce1b4` | [a million seeds](soaks.md) |
| `test/faults -full`, once: the overload tests alone on 32 cores, and the rest on twelve | `ecce1b4` | all passed. Three times capacity was offered in full, with at most 15 of 86,015 failures *unknown* and a peak of 1,584 MB; the hiccups had no refusal |
| `test/faults -full`, once, on ten cores of a shared machine | `eff97fd` | 23 tests passed, and **both overload tests failed**, on small reads only (below) |
| the same without those two, the sleepers and the death at every step | `4c3299f` | all 21 passed |
| the seven fuzzers of `store` and `wire`, 5 s each | `4c3299f` | nothing found, though three tried only about 1,000 inputs |
| the demo, a clean clone on two cores, empty caches | `2595999` | atomic, in 156 s with downloads and the build (223 s at `6ded228`, on a busy machine) |
| `./test.sh`, the same | `301e9ad` | passed in 650 s (1,006 s at `6ded228`, on a busy machine). The commit before it failed `TestOperatorsVerbs`, [since fixed](#tests-that-their-authors-changed) |
| one server killed, frozen or slowed, 4 runs each | `2d45a3b` | others' slowest success was 362 to 366 ms, and when slowed 395 to 399 but **once 583**, against 500 |

- *Three times capacity:* the generator, left four cores, could offer only 1.7 times. The servers met every other limit, with 190 of 983,200 failures *unknown*.
- *Hiccups:* the servers counted one refusal, where none is allowed. No call of 346,813 failed. A relay's own probes could be refused in a stall, which is
  [now fixed](../bugs/earlier.md#a-stall-was-counted-as-an-overload). That they were the cause is an inference: six runs that logged each refusal, made to find out, all passed.

With 22 cores left to the generator, at `4c3299f`, *three times capacity* was offered in full and passed in every mix: at most 10 failures of 726,000 were *unknown*, and
the peak was 1,543 MB. Twenty more logged runs of the hiccups, on 8 to 24 cores, had no refusal.

The fix to the probes hides nothing. The test and the counter are unchanged, a probe is now served where it was turned away, and one that outwaits the line is still counted.
It has a price: a busy server answers a peek, so a relay learns that it is slow only from the read, after 300 ms or more. And a watch's wait or a listing is still
refused at once while a server's queue of disk reads is long. The hiccup test makes neither.

`bad-day.json --scale 0.1` once [lost data](../bugs/earlier.md#repair-was-too-slow-for-a-bad-day-and-960-objects-were-lost). [Every run](sixty-servers.md#six-servers---scale-01).

## The event loop, the log and the order of calls

This check is of the builds from `5945e8f` to `b54a42f`, by someone who wrote none of them. It ran on one machine with a load of 60 to 190 on 22 cores.
**No history had a wrong answer or a lost write.** Three defects were found, and fixed.

| promise | test, and how | seen |
| --- | --- | --- |
| One client's calls take effect in order | `TestUnawaitedCallsKeepTheirOrder`: two Go clients await none of twelve calls each on one object. One search checks real time, each client's order and times to live together | held. Of the first 8,336 histories, 8 were too tangled to decide |
| A put with a time to live is atomic with deletes, renewals, adds and swaps, and goes neither early nor late | the same histories, with times from 1 ms to an hour, and 250 ms of slack; also with one clock 1 s to 10 days fast | held; **broken** by a late estimate of the clock (1) |
| A former owner's write never lands | the same test: three rivals for each object, whose lock is deleted under them | held |
| Values are whole | the same test: sizes up to 1 MiB, around every buffer size, through four frontends and through updates | held |
| A damaged disk never votes with less | the same test with `-long`: log and checkpoint files are deleted, cut short, zeroed or flipped, beside the other faults | held |
| No forged attempt stops a server or spoils an object | `TestForgedUpdatesAndExpirySpoilNothing`: shuffled bursts with three ids, odd times and odd times to live, half with a token that may only write | held, over 200,000 answers |
| A burst of adds is exact | `TestBurstsOfAddsAreExact`: up to 6,000 at once on one counter, unmerged | held, with none unknown in the calm run |
| Restarts fail no write | `TestAServerThatStartsAloneFailsNoRetry` | **broken** (2) |
| One wrong clock expires nothing early | `TestOneWrongClockAtATimeExpiresNothing`, `TestExpiryWorksAfterEveryClockWasWrong` | held; **broken** over Redis (3) |
| A listing, a place's state and its watch are exact | `TestAPlaceOfManyPagesIsListedExactly`: up to 4,000 long names, mostly tombstones | held |
| The clients of `417efe0` keep working | that commit's `test/outside` against `72506ea`: faults, deaths and retries, one seed each | held |

1. A put's expiry followed from its tag, which the client's range bounded. With an estimate that was 2 s late, the object went 1.5 s early. Fixed in `783adf5`; `TestALateEstimateOfTheClockShortensNoLife`.
2. A server that had just started gave its clock as 1. A client with a write in doubt then waited 57 years for the next tag range, and so all 27 writes ended as unknown. Fixed in `3e2f15d`.
3. By reading: `EXAT` went by the server's own clock, so a fast one deleted the key at once. Fixed in `5b8e4a2`, which was not tested from outside. At a server whose clock is slow, `EXAT` is still late.

| build | what ran |
| --- | --- |
| `cabc60a` or nearly | the usual faults, 6 seeds of 30 s; most older tests, 1 seed; order, 16 seeds of 30 s |
| `4c7aa58`, `0ec07d5` | forgeries, 11 runs; clocks and bursts, 2 seeds each; the other older tests; TypeScript, 2 seeds; order with the race detector, and without epoll, 2 seeds each |
| `783adf5`, `72506ea`, with pooled values | order, 13 runs, 6 of them with a fast clock; large places, 4 seeds; rotation; TypeScript, 1 seed |
| `5b8e4a2` | order, faults and large places with the race detector; TypeScript, 2 seeds; forgeries, bursts and retries, 1 seed |
| `b54a42f` | 23 of the long tests, 1 seed each |

Five other runs failed, for reasons outside the servers. In two, the rig's TypeScript driver no longer gave Node the authority. In two, a server left over from another run held a port.
Both are repaired. In the fifth a server was killed while the test had it frozen, by something that was not identified. That seed passed when it was run again.

**The checks can still fail.** Each of six planted bugs was caught: a client that keeps no order, a server that keeps a lent buffer, an update that ignores its record,
a retry that ignores earlier votes, a time to live that is tripled, and an owner that swaps without renewing. The last got through once, so the owners now have longer locks.

**Not checked from outside:** real power loss, the order of calls in TypeScript and C#, which `test/conformance` has, and a wall clock that is stepped under a running server.

## The check of `d917d35`

Someone who wrote none of the code repeated the check from `62bc39e` to `d917d35`. The brief, the README and `docs/promises.md` promise nothing that the lists above lack.
**No answer was wrong, and no acknowledged write was lost.** These are the first losses of power since `52500ff`, which sends a verdict before its sync.

Nine five-core virtual machines, in three sites 40, 80 and 120 ms apart, each ran a server of three clusters. One had 3 copies, and one had 5 copies and credentials.
The third had 3 copies and *slow syncs*: it was built to wait 10 to 160 ms before each `fdatasync`, so that a loss of power finds unsynced writes.
A tenth machine ran `TestRemote` against each, with the unawaited calls, the owners and the values of every size from `TestUnawaitedCallsKeepTheirOrder` added. That addition was not committed.

Power was cut one machine at a time. So when more than a site lost it, the servers were first frozen at one instant, up to 20 s earlier. A loss of power also removed the vote files.
Every run that was started is here. The counts are of successful calls on plain objects.

| build, load | faults | 3 copies, 5 copies, slow syncs | result |
| --- | --- | --- | --- |
| `62bc39e`, 165 s | power lost by all three times, once during three drains; by a site during two drains; by one machine during a one-way cut; a pause; a silent death | 133,604, 127,374, 83,179 | held |
| `bd3ab7b`, 175 s | three silent deaths, 5 and 7 s apart; power lost by single machines, by two sites, and twice by all just after drains began; six machines' servers killed; restarts; a cut across sites; a one-way cut; a pause | 115,150, 109,574, 91,904 | held |
| the same clusters, 78 s, `-no-failures` | two silent deaths, one during two drains; a pause; power lost by one machine | 90,371, 87,872, 66,043 | held. The slowest call took 2.1 s |
| `bd3ab7b`, 55 s | power lost by all, 13 s after the freeze | slow syncs only: 36,758 | held |
| beside it, a build with no `fdatasync` | the same | | **failed, as it must:** all nine disks were set aside, and objects could not be read |
| `d917d35`, 100 s | two silent deaths 6 s apart; a pause that overlaps a one-way cut; power lost by all during three drains, and then by a site | 106,791, 100,053, 70,994 | held |

The runs that held also had 152,709 successful calls on updated objects, and 10,049 histories of unawaited calls in order. Another 14 were too tangled to decide.
No plain call of the Go client was over 79 ms late, and no timed expiry over 0.5 s. In those runs no server exited by itself or set a disk aside.

The 39 tests of `test/outside` other than `TestRemote` and `TestUpgrade` ran with `-long` and two fresh seeds, each on one machine. They ran once at `62bc39e` (seeds from 773010) and once at `bd3ab7b` (884011), and all passed.

Two changes were read. `62bc39e` is sound: while a page is under way, a retirement becomes an ordinary proposal with an expiry, and nothing else then shortens the recent outcomes.
`f07c624` changed four waits in `test/faults` from `Ready` to `Joined`, and they are as strict. `Joined` excuses only the refusal that the same commit added, which `/readyz` gives only after its older conditions have passed.

**Not checked:** the TypeScript and C# clients, upgrades, and shards of over about 10 MB. Wrong clocks, damage, replays and `recover` were checked on one machine only. No run had packet loss or a torn block,
and none was shown to catch a verdict that is wrongly counted as a sync; `spec` has that bug.

## The last check

Someone who wrote none of the code repeated the check at `2f22c6a`, on one machine and on ten, and at `216942b` on one. **No answer was wrong, no acknowledged write was lost, and no defect was found.**
The TypeScript and C# clients now take part in the checks of order and ownership, and C# in the usual load too (`-typescript -csharp`).

| promise | how it was checked | one machine | ten machines |
| --- | --- | --- | --- |
| 1: atomic, with watches, places, listings, caches and Redis pipelines | one history of all frontends and clients | held | held, without TypeScript and C# |
| One client's unawaited calls keep their order | one or two clients, of any language, make twelve calls each on one object | held in Go, TypeScript and C# | held in Go |
| A former owner's write never lands | rivals in all three languages. Their locks are deleted, and the TypeScript and C# processes are frozen for up to 1.5 s | held | held in Go |
| Updates are atomic and happen once; objects expire on time | searches of short histories, exact totals, a mass expiry, wrong clocks | held | held, with right clocks and no mass expiry |
| 2: durable | everything is read back after kills, wipes and drains | held | held, with unsynced data really lost |
| 3: honest errors; a call ends within a second of its deadline | a refused write may never appear | held; at most 392 ms late | held; at most 30 ms late |
| 4: any server can be replaced | a server is wiped as soon as it exits 0 | held, also in changes of copies | held |
| 5: a death fails no call; a write takes effect once | no call with a 10 s deadline may fail | held, also with two of five dead, replays and forgeries | held for the Go client |
| An empty, old, twin or damaged disk never votes with less | those faults, beside the others | held | held for empty and old disks |
| Rotation, limits, a full cluster, `recover` and an upgrade | their tests | held | not run |

### On one machine

The 40 tests of `test/outside` other than `TestRemote` and `TestUpgrade` ran with `-long -typescript -csharp` and two new seeds, from 970002.
The tests of random faults and of order ran six more, for 30 s each. All passed at the first try, on eight cores that they shared with a run of CI.

That made 71 clusters, 30 with five copies and 33 with credentials. They met over 300 random faults, up to three at once.

| | in all | TypeScript | C# |
| --- | --- | --- | --- |
| answers and watch events on plain objects | 2,733,559 | 543,115 | 521,849 |
| successful calls on updated objects | 344,753 | 21,559 | 22,593 |
| unawaited calls, in 3,753 histories, of which 3 were too tangled to decide | 71,073 | 23,143 | 23,563 |
| ownerships | 1,032 | 344 | 343 |

Five puts had no version, and each had been overwritten. These passed too: an upgrade from `6b596a3` (two seeds); the clients and checks of `417efe0`, on faults and retries (one seed);
and a build whose loop uses its helpers for three quarters of the time (one seed of faults, and one of order).

`216942b` then changed one rule of placement. The 40 tests ran again there with two new seeds, from 990002, and those of faults and order with four more. All passed at the first try:
67 clusters, 2,783,545 answers and events, 393,457 calls on updated objects, 3,047 histories of unawaited calls and 890 ownerships. No call was over 95 ms late.

### On ten machines

Nine four-core virtual machines, in three sites 40, 80 and 120 ms apart, each ran a server of three clusters, all with credentials and 12 shards.
One had 3 copies, one had 5, and one had 3 and waited 10 to 160 ms before each `fdatasync`. A tenth machine ran `TestRemote`, which now includes order, owners and values of every size.
Each run was made once. The counts are of answers and watch events on plain objects.

| load | faults | 3 copies, 5 copies, slow syncs | result |
| --- | --- | --- | --- |
| 48 s, `-no-failures` | a silent death, two drains at once, and a pause of 6 s | 69,711, 66,947, 35,597 | held. The slowest call took 0.7, 1.0 and 2.6 s |
| 175 s | power lost twice by all, during drains; by a site, during two drains; by one machine, during a one-way cut. A disk rolled back by 10 s. Two silent deaths 9 s apart. Four machines' servers killed during a cut across sites | 239,766, 230,899, 122,299 | held |
| beside it, three servers with no `fdatasync` | the first loss of power | | **failed, as it must:** its disks were set aside, and objects could not be read |

All servers were frozen at one instant about a second before all lost power, and a loss of power removed the vote files.
The runs that held also had 108,186 successful calls on updated objects, 1,972 ownerships, and 7,265 histories of unawaited calls in order. Another 4 were too tangled to decide.
In each cluster, four drains exited 0 within 13 s, and power loss cut four short. Only the disk that had been rolled back was set aside. No server exited by itself, and each cluster ended settled.
One put had no version, and had been overwritten.

### Planted bugs

Each was caught by the first seed that was tried. Those in the clients were planted at `0160ef0`.

| bug | caught as |
| --- | --- |
| TypeScript, and C#: calls are sent at once, in no order | out of order, in 84 and 102 of about 170 histories |
| TypeScript, and C#: a read may overtake its client's write | out of order, in 69 and 60 of about 140 |
| TypeScript, and C#: an owner swaps again without renewing its lock | a former owner's put landed |
| a read skips its propagation | a version and a counter went back; wrong replies in a pipeline |
| a write that may land is called unavailable | refused but applied |
| a copy reuses a buffer that a reader still holds | an invented value; not atomic |
| a copy keeps a buffer that it was only lent | an invented value; objects can't be read |

### Earlier runs, and reading

The tests also passed with one seed at `0160ef0` (39 tests) and at `0485dac` (40), and twelve of them with two seeds at `467de60`.
At `644ffdd` four runs passed with the race detector and with the loop's helpers forced on. A pass at `f13d025` was given up after 29 tests had passed, because its folder was deleted by mistake.

Three runs failed through the check itself. In one, the new driver took a read's version for a write's. In one, two runs built the TypeScript client in the same folder.
In one, a history was too tangled to decide. The search [was made faster](../test-changes.md), and finds that history atomic.

Most changes to the servers and the Go and C# clients since `0160ef0` were read for wrong answers, and above all for buffers that are reused too early. None was found.
The simulator did not check two new rules on lent memory, and has since `37e64d9`.
The rewritten documents were compared with the old. They narrowed no promise, but had dropped several promises and exceptions, which `0ada368` restores.

**Not checked from outside:**

- Unity, browsers, and the TypeScript and C# clients across separate machines or a real loss of power. C# is also left out of the rotation of keys.
- On separate machines: wrong clocks, damage, twins, replays, `recover`, packet loss and torn blocks.
- The fairness of turns, Redis's notifications, backups, an `init` that is cut short, floods of callers with no token, and overload. Other tests have those.
- That calls on different objects don't wait for each other, and that a cut-off region starts no move.
- Shards of over about 10 MB, more than nine servers, and runs of over three minutes.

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
| simulator: a pool of empty buffers isn't counted | No: it could grow for ever. Every buffer counts again |
| simulator: `checkDrop` ignores unsent proposals | No: it ignored sent ones too. Now they count, with a planted bug |
| simulator: merged writes may share a version | No. Forbidden again, with a planted bug |
| simulator: a read may return a version that no disk stored | Yes: it still needs one value a tag, and a majority at or above it |
| simulator: "absent" stands for the newest dropped tombstone | Only with the history check, which needs a read to land. Now storing a value below a dropped tombstone fails at once |
| simulator: a passed-on message isn't held to its passer's disk | Yes, as it must repeat what was just received |
| simulator: an init that a crash split ends in a wipe | No. Since [fixed](../bootstrap.md), and the wipe is gone |
| simulator: a twin is removed before it takes a new shard | No: it avoids an undetected case. Now it runs until it consents, and [the system is fixed](../simulator.md#which-rollbacks-and-twins-are-injected) |
| simulator: 200 ms for gossip before the last calls | Yes for answers; it excuses only an *unknown* that promise 3 allows |
| simulator: the sleeper counts rounds | Yes: rounds are what is promised, and attempts are still counted |
| `test/faults`: the foreign server is founded elsewhere | Yes: the same limits |
| `TestAGateStaysOpen`: a stall of 1.2 s, not 1.5 | **No.** At 1.5 s, 1,210 are refused. Since restored, and the gate fixed |
| the demo: 128 shards and half the rate | **No:** the same verdict on an easier task. The old demo, run once on two cores that gave it under one, again missed every notice and lost majorities, with no wrong answer. Since [restored](../measuring.md#the-demo-on-two-cores) |

The first forms of the sleeper, every-step, version and page tests were never committed, so those were judged from their authors' accounts.

| change | was the old test wrong? | now |
| --- | --- | --- |
| `TestAGateStaysOpen`: a stall of 1.2 s, not 1.5 | No | 1.5 s again, and it passes |
| overload: 2 GB with the default cache, not 1.5 GB with 16 MB | No. The new one is tighter once the cache is full, but the short form and the small reads never fill it | Both are run, and only a full cache may pass 1.5 GB |
| overload: the generator stops at once when behind | Yes: it timed recovery while load was still coming. But the new one could offer less unnoticed: [one run](../overload.md) offered 2.0 times capacity, not 3 | Every operation is offered, recovery is timed from the last, and the full form fails below 2.5 times |
| the sleeper test waits 7 s before reconfiguring | No: the wait hid that a woken server walks through the views that piled up in its sockets | No wait. After a freeze of over 5 s a server drops its old links unread. It entered 1 view in four runs, against 3 in three runs before (limit 4). The first failure was not reproduced |
| the every-step test retries a step that its victim skipped | Yes: majorities may finish without the victim | As strict. Every step still needs a real death, within 13 tries, and the missed tries are checked too |
| `TestPages`: 2,048 shards, not 64 | Yes: it asked a page that looks twice a second to show a shorter move | As strict: the same assertions on more work. It is still a race, with more margin |
| `checkVersions` excuses a put that reports a later version than its readers saw | Partly: the documents said that a version names one write, which holds, and not that a write has one version. But it excused puts that nothing had overwritten | It now needs an overlapping write that can have done so. **Still weaker than the first form** |

## Reading the protocol

No schedule was found that gives a wrong answer or loses a write, in `register`, `chain`, calls, vouching, the engine or `socket`, nor later in packs,
the syncs, the tables of names, spare connections, founding, the line at the gate or the last changes to drains and resending. The three tombstone rules that had no
test are all needed, and each now has a script (`register/script_test.go`, `reconfig/tombstones_test.go`).

Nor was one found in the changes up to `ecce1b4`: newcomers that hold burials off, repeated burials, probes, recovery and ended watches.

Since `4c3299f` a newcomer warms from its neighbour even if that one is slow. A connection that is reset in mid-handshake is logged as a question about credentials.

Four things that an earlier reading found are fixed: small packs had [no bound](../packs.md), a fenced message was dropped in silence, one burial a minute fell behind
steady deletes ([tombstones.md](../tombstones.md#tombstone-gc-and-newcomers)), and burials could [starve a slow newcomer](../bugs/earlier.md#steady-deletes-kept-a-slow-newcomer-from-ever-finishing).

These still cost time. The first two were seen at `ecce1b4`, once each, on a busy machine, with one shard of 100 MB and regions 40, 80 and 120 ms apart:

- **Burials keep up with about 700 deletes a second in one shard.** Well beyond that they fall ever further behind: under writes each one's fill lists the whole shard,
  and `Entries` sorts it again for every page. Offered 4,000 a second, a shard had 170,000 tombstones after a minute, one change of view took over 20 s, operations
  slowed several times over, and a drain had not finished after 58 s. No answer was wrong. At 400 and 750 a second, drains took 5 and 8 s.
- **A newcomer of a build before `6535dd3` doesn't say that it is warming,** and newer members no longer guess it. Under steady deletes one started again 13 times, until the
  backlog was buried. So in an upgrade, start newcomers on the new build.
- Any other change of view still costs a warming newcomer its copy, as when two regions drain at once.
- From reading: a watch that the server ended gives its token's place back when its own connection next starts a watch, unwatches or closes. Until then another connection can't have it.
