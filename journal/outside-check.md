# The promises, checked from outside

By someone who wrote none of the code. The list comes from the design, the interface and `docs/`, read before any
source. `test/outside` uses only the binary, its flags and signals, and the public doors, with checkers of its own.

## What was run

68 runs of 40 s, on 3 to 8 servers at first and 2 to 8 shards: 22 with five copies, 32 with credentials. Up to three faults
overlap: 122 kills, 108 pauses, 101 cuts, 106 slow servers, 119 restarts, 135 kills of the whole cluster, 93 drains,
78 drains of nearly every server at once, 31 empty disks, 46 rollbacks and 42 twins. Clients got 1.36 million answers and
watch events on 40,000 objects, through Go, HTTP, Redis and the command line. 63,900 writes ended *unavailable* and
24,800 *unknown*; one call in 30 has a deadline under 100 ms on purpose. In 52 runs tombstones were seen dropped.

**All 68 passed,** after the two findings below. The machine was overloaded (load 130 to 390 on 32 cores), which made
schedules hostile and the rate low: 200 to 2,000 operations a second. A seed fixes the draws, not their interleaving.

| promise | how it was checked | seen |
| --- | --- | --- |
| Atomic, at every door; a delete is a write | Porcupine on short histories; a direct check on hot objects | held |
| Durable through kills, restarts and wipes | every object read back, into the same history | held |
| Never a stale, invented or damaged value | each value's bytes fit one name and one put | held |
| *Unavailable* is never applied | no read or listing shows such a put; such a delete is left out of the history | held |
| *Unknown* lands at most once, and is never resent | it may take effect once, at any later time; one version a value | held |
| A failure is one of the documented kinds | any other error, status or exit code fails the run | held |
| Work resumes by itself | once healed: settled, and all readable and listable, each within 90 s | held |
| A drain exits 0, and only once its disk can go | wiped at once, also with no successor up yet | held |
| SIGUSR1 exits 75; no server exits by itself | exit codes | held |
| An empty, old or twin disk never votes with less | the history; each ends with an id of its own | held |
| "Unchanged" and 304 are as atomic as reads; so is the cache | recorded as reads of the value held | held |
| A version names one write, is the same at every door, and rises | compared across Go, HTTP and watches | **broken twice** |
| A watch gives what a read could, never goes back, rides out faults, and ends on the last state | events are reads in the history; order by version; eight lasting watches | held |
| A listing has a lasting name once, and no unwritten or deleted one | 3,046 paged listings against the writes | held |
| A deleted value never returns | 480 names deleted and rewritten throughout | held |

1. **Merged puts shared a version.** Fixed ([bugs.md](bugs.md)).
2. **A put can report a later version than its readers saw,** if it was overwritten while its offer was unanswered. It
   can't know whether the offer was taken, so the documents were changed instead, and the check with them: that version
   must be higher, and no read begun after the put may return the value.

**Promised, and not checked here:** real loss of unsynced data (a kill leaves the page cache), damaged or failing disks,
wrong clocks, `recover`, backups, overload, failing *by* the deadline, the sleepers' attempt counts, `GetMany`, WebSocket
and TypeScript, limits and bad input, and all of `security.md` but that a secured cluster keeps the promises above. Old
disks start only while their peers are up, and no more than a minority of disks is lost at a time, as the promises require.

## Again, on separate machines

By another person who had written none of the code, after reading the documents afresh. Nine three-core virtual machines, in
three sites 40, 80 and 120 ms apart, each ran a server of a 3-copy and of a 5-copy cluster, with credentials. A tenth, which no
cut touched, ran `TestRemote` twice against each.

| commit | shards | load | answers, 3 and 5 copies | drains, each wiped | power lost everywhere | result |
| --- | --- | --- | --- | --- | --- | --- |
| `e4dc664` | 4 | 320 s | 454,045 and 427,685 | 60 | 3 times | held |
| `7e14bee`, less a change to watches | 24 | 260 s | 311,609 and 309,700 | 56 | 3 times | held |
| `80e7e53` | 2 | 190 s | 282,487 and 318,497 | 38 | twice | held |

Power loss dropped unsynced data, and twice fell 3 s into a drain of six servers. Overlapping with all that were 7 power losses of
one machine, 12 cuts (4 one-way), 64 kills, 49 restarts, 58 pauses of up to 30 s, 157 settings of a clock (from 30 minutes behind to
10 days ahead), up to 5% loss and 25% reordering, disks as slow as 12 operations a second, and in each run one disk lost outright with
3 copies and two with 5. 49,081 writes ended *unavailable* and 24,301 *unknown*. No server exited by itself or set a good disk aside.
Tombstones were seen dropped some 50 to 130 times a test with 2 or 4 shards, and hardly at all with 24.

After the first run, 74 probes with `curl` and the command line all got what `security.md` and `operating.md` say: missing, foreign, unsigned
and expired tokens, prefixes, rights, origins, plain text, an oversized value, and a backup restored into the other cluster.
Still unchecked from outside: `GetMany`, WebSocket, TypeScript, rotation, per-token limits, and failing *by* the deadline.

**Other runs on quiet virtual machines.**

| what | commit | seen |
| --- | --- | --- |
| the soak | see [simulator](simulator.md#the-soak) | no wrong answer; two bugs, fixed; 5 seeds in 3 million still fail, all in `init` ([since fixed](founding.md)) |
| `test/faults -full`, but for overload | `e4dc664`, `7e14bee` | passed, the sleepers and the death at every step included |
| `test/outside`, 19 runs of 40 s | `e4dc664`, `80e7e53` | 18 passed. In one the test copied a new server's folder before it existed; it now waits for it |
| the demo, two cores, empty caches | `e4dc664` | atomic, in 140 s with the build; nothing left running |
| `./test.sh`, two cores | `143d67a` | passed in 438 s, and a cold cache adds about 100. With Node but no package registry, its tests fail |
| three times capacity, 3 runs on 8 cores | `143d67a` | Large writes: at most 0.4% of failures unknown. **With a full cache, 1,925, 2,088 and 2,187 MB against 2,048.** Small reads **fail**: only 1.4 to 1.8 times could be offered, with 0.3 to 2.2% unknown |
| hiccups, 5 runs on 8 cores | `7e14bee` | No call failed, after [a fix](bugs.md). **Three runs fail** on small reads: servers refused 27 to 416 attempts, which clients retried |
| one server killed, frozen or slowed, 4 runs each | `2d45a3b` | others' slowest success was 362 to 366 ms, and when slowed 395 to 399 but **once 583**, against 500 |

Four tests first failed on those machines because their kernel gave outgoing connections the very ports that `internal/local` used. It now looks.

**`bad-day.json --scale 0.1` lost data in one run of two.** Six servers, each on two cores of a five-core machine, took 51,564 operations a second.

| commit | notices kept | p50, p99 in ms | failed, of 18.6 million | violations | objects unreadable, of 200,004 |
| --- | --- | --- | --- | --- | --- |
| `c599cb5` | 13 of 14 | 85, 2,925 | 142,271, mostly a cut-off region's | 0 | 0 |
| `2d45a3b` | 11 of 14 | 72, over 1% failed | 253,100 | 0 | **960** |

The workload takes one disk at 120 s and another at 160 s. The first run had restored every copy after 39.0 s. In the second, 10 shards were
still waiting, and so lost two disks of three. Promise 2 doesn't cover that, and they refused and were named by `status`. But under this
load a repair of 1.5 GB needs about 40 s, and the first run passed by luck. Two runs can't tell the commits apart.

## The checks can fail

Each rule rejects a made-up history (`TestEveryCheckCanFail`), and the direct check agrees with Porcupine on random
ones. Six servers were also built with a bug each, and run for 30 to 40 s a seed:

| bug | caught as |
| --- | --- |
| a read trusts its own copy | not atomic; version went back |
| a read skips its propagation | not atomic, on hot objects too; watch went back. Missed by the first two seeds |
| a relay resends a write | one value, two versions |
| a write that may land is called unavailable | refused but applied; listed but never written |
| a scan trusts its own copy | listed after its delete. Missed by the first seed |
| a drain exits at once | shards lost. Missed by single drains, which repair covers; hence the mass drain |

## Checks that others changed after they failed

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
| `TestAGateStaysOpen`: a stall of 1.2 s, not 1.5 | **No.** At 1.5 s, 1,210 are refused. Since restored, and the gate fixed: see below |
| the demo: 128 shards and half the rate | **No:** the same verdict on an easier task. The old demo, run once on two cores that gave it under one, again missed every notice and lost majorities, with no wrong answer. Left open |

## Tests that were changed after they failed

A second look, by someone who wrote neither the code nor the changes. The first forms of the sleeper, every-step,
version and page tests were never committed, so those were judged from their authors' accounts.

| change | was the old test wrong? | now |
| --- | --- | --- |
| `TestAGateStaysOpen`: a stall of 1.2 s, not 1.5 | No | 1.5 s again, and it passes. The gate lets in twice its limit if answers stopped *before* the pile grew; an overload still gets 1.5 times |
| overload: 2 GB with the default cache, not 1.5 GB with 16 MB | No. The new one is tighter once the cache is full, but the short form and the small reads never fill it | Both are run, and only a full cache may pass 1.5 GB |
| overload: the generator stops at once when behind | Yes: it timed recovery while load was still coming. But the new one could offer less unnoticed: [one run](overload.md) offered 2.0 times capacity, not 3 | Every operation is offered, recovery is timed from the last, and the full form fails below 2.5 times |
| the sleeper test waits 7 s before reconfiguring | No: the wait hid that a woken server walks through the views that piled up in its sockets | No wait. After a freeze of over 5 s a server drops its old links unread. It entered 1 view in four runs, against 3 in three runs before (limit 4). The first failure was not reproduced |
| the every-step test retries a step that its victim skipped | Yes: majorities may finish without the victim | As strict. Every step still needs a real death, within 13 tries, and the missed tries are checked too |
| `TestPages`: 2,048 shards, not 64 | Yes: it asked a page that looks twice a second to show a shorter move | As strict: the same assertions on more work. It is still a race, with more margin |
| `checkVersions` excuses a put that reports a later version than its readers saw | Partly: the documents said that a version names one write, which holds, and not that a write has one version. But it excused puts that nothing had overwritten | It now needs an overlapping write that can have done so. **Still weaker than the first form** |

**What stays weaker, or failing.**

- *One write can have two versions.* The promise was narrowed and the system left alone. That is a choice: the write could
  wait for its offer's verdict, but would end *unknown* whenever the verdict is lost. No value is ever wrong for it, and
  a conditional read with that version gets the bytes again.
- *The full overload test fails.* Its limit of 1% unknown is unchanged. A starved machine gave 1.7% and 7%. On a quiet
  8-core machine (e4dc664) both kinds of large writes passed, with 0.67% and 0.21%, in 810 and 1,852 MB. Small reads failed:
  1.74% unknown, and the generator reached only 1.7 times capacity. The short form doesn't apply the limit, and had 5.6% at
  a capacity of 219 a second. A likely cause at such rates is that each gate always admits 170 large writes. For the full form, see
  [the later fix](overload.md#a-line-outside-the-gate).
- *The hiccup test failed* in that quiet run too: it refused nothing, but two of three mixes had one unknown write each.
  That is fixed; [later runs](#again-on-separate-machines) of both tests still miss in other ways.

**One more test was changed, in this review.** The sleeper test failed once with *no* attempt on a retired server. It
required one within 3 s, to show that it can count them, but gossip picks its moments at random. It now waits for the
first attempt and then watches as long as before. The limit of two is the same.

**A third look,** by someone who wrote neither of these two changes.

- *The sleeper test* is as strict as what it replaced, but for one side effect, now removed. Dropping the 7 s wait makes it harder. Waiting for a
  first attempt relaxes only the proof that attempts are counted, which is no promise, and still fails if none comes. Attempts are counted from the
  freeze, so a longer watch can only find more. But the views allowed grew with each reconfiguration up to the *end* of that watch, though the views
  entered were counted before it. The allowance is now fixed before any waiting, which is stricter than both earlier forms.
- *`checkVersions`* is **not** as strict as its first form, and the system can't meet that form for free. A writer whose offer has no verdict, and
  who sees a higher tag, can't tell two runs apart. In one the offer was accepted and read, so its version is the offer's. In the other it was refused
  because that higher write had already finished, so its version must be higher. Only the verdict tells, and waiting for it costs time, or
  the outcome when it is lost. So the check follows the documents, and was still looser than they are: any overlapping write without a version
  (through Redis, or *unknown*) excused the put, even one that reads had seen *below* it. A rival now stands where its readers saw it, and
  `TestEveryCheckCanFail` has that case. One that nobody read may have stood anywhere, so it still excuses.

The same person changed three other checks, which **nobody else has reviewed yet**: the [clock test](mesh.md), the simulator's
[founding](founding.md), and its [leak check](simulator.md#long-copies-restarts-and-recovery).

**The newer tests can fail.** Each was read, and three bugs were planted. A backup that skips some names failed
`TestAnOperatorsDay`, a restart that doesn't wait its turn failed `TestARestartKeepsItsShardsAndItsTurn`, and a prefix
that matches anywhere in a name failed `TestAttacks`. The version refusals, the rotation and the other attacks were only read.

## Reading the protocol

No schedule was found that gives a wrong answer or loses a write, in `register`, `chain`, calls, vouching, admission,
the engine or `socket`. The three tombstone rules that had no test are all needed. Without the second look at its own
copy, a write ends below an earlier delete; without either of the others, a deleted value returns. Each now has a script
that fails without it (`register/script_test.go`, `chain/bury_test.go`).

Three things can cost time. They come from reading, and were not reproduced:

- A fenced message is dropped in silence, so a member that missed a burial's view waits for gossip to learn it.
- A burial changes the view, and a newcomer that is warming then throws its copy away. With steady deletes, a shard that
  takes longer to warm than the gap between repairs (a minute, or less while peers come and go) might never move.
- One burial takes at most 2,048 tombstones and follows a repair. A shard with more deletes of distinct names than
  that in a minute falls behind for good.
