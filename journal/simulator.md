# The simulator

**The problem.** The worst faults of a protocol like ours need three or four things to coincide within a few
milliseconds of a handover. Real clusters make a handful of handovers a second and never repeat a failure.

**Choice.** `internal/lab/sim` is a `node.Host`, so everything from bootstrap to placement is the production code.

    go test ./internal/lab/sim                         5,000 seeds, scenario traces, the sleeper
    go run ./internal/lab/sim/soak                     a million seeds
    go run ./internal/lab/sim/soak -replay 1234        one seed's trace
    go test ./internal/lab/sim/planted -v [-rate N]    the planted bugs; add one as CONTRIBUTING.md says

A seed is 4 to 8 servers, 1 to 3 shards, about 90 operations and 4,700 events. It costs 9 to 11 ms on a busy
machine, a third of that in allocation. Long waits (15 minutes for a dark region) are made cheap by running
timers late, which a host may do.

## Check the reason as well as the result

A history shows a lost write only if a fault then takes the right disk and a read then lands on it. So an oracle
reads every disk and message: what a client was told is synced on a majority of the installed configuration; nothing
is said before it is synced; a view is entered only once a majority has durably chosen it; a write has one tag.
It caught every planted bug first but one (finishing below an unanswered offer), which only the history shows.

Leaks are found by reflection: an idle node may hold one callback, and items in proportion to servers and shards.

## Random faults were not enough

I expected loss, cuts, pauses and crashes at each step to find everything. Bugs that need a stale majority got through.

| added | letting the old configuration leave a span | a query ignores the successor | the old majority alone accepts an offer |
| --- | --- | --- | --- |
| faults at random times and at each step | 0 in 2,000 | 1 in 2,000 | (before offers) |
| a route loses one *kind* of message | 9 in 6,000 (the bug was also made to recount its votes) | 5 in 6,000 | 0 in 5,000 |
| a partition at the moment of installing | 3 in 6,000 (with offers) | 5 in 6,000 | 0 in 6,000 |
| that partition prepared from the decision on; a newcomer and one member starved of a write | 10 in 4,000 | 50 in 3,026 | 4 in 4,000 |

The partition failed at first because the news was already in flight when it fell. Three bugs are still not found
by seeds. For the config range I tried making a server rejoin at once, and leaving a write half done: 0 in 10,000 both
times. Those three are played by hand in `register/script_test.go`, and the planted test requires that to catch them.

Two bugs had become so rare that a change to the core could have hidden them from all 20,000 seeds: the old majority accepting an offer (1 in 8,000), and a restarted server
voting without a quorum's word (2 in 8,000). The oracle now counts both quorums itself (`quorums.go`), and no longer waits for the harm. They are caught in 17 seeds of 100, and in 6 of 600.
It counts the promises of a ballot too, so a proposer that counts replies to an old one, which had needed 6,875 seeds, is caught in 6 of 600.

| planted bug | first seed to catch it | mean seeds for a catch |
| --- | --- | --- |
| a read skips its propagation | 1 | 2 |
| a write skips its query | 12 | 8 |
| the old configuration leaves a query's span | 355 | 400 |
| a query ignores the successor | 12 | 61 |
| propagation ignores the successor | 3 | 50 |
| a copy reports a tag before the sync | 1 | 1 |
| a coordinator counts itself before the sync | 1 | 1 |
| a write that may land is called unavailable | 1 | 2 |
| a relay resends a write | 1 | 1 |
| a scan trusts its own copy | 9 | 13 |
| a read joins a query that has been sent | 70 | 29 |
| a second tag while an offer is unanswered | 4 | 4 |
| a refusal is taken to mean already overwritten | 6 | 3 |
| a writer stores its offer before it is accepted | 4 | 2 |
| a write finishes on a tag below its second tag | 2 | 2 |
| a write finishes on a tag below an unanswered offer | 36 | 27 |
| the old majority alone accepts an offer in a joint view | 98 | 1,000 |
| a member stores an offer that it passes on | 12 | 12 |
| merged writes are given the survivor's version | 6 | 9 |
| an unanswered offer is called unavailable | 1 | 3 |
| an acceptor replies before the sync | 1 | 1 |
| an acceptor breaks its promise | 11 | 28 |
| a proposer ignores what was accepted | 43 | 27 |
| a proposer counts replies to an old ballot | 14 | 267 |
| nobody finishes a dead newcomer's proposal | 47 | 16 |
| the old state is copied without a seal | 3 | 5 |
| a fill takes one old member for a majority | 30 | 14 |
| a member lists its tags before its seal is synced | 1 | 1 |
| one filled member installs the successor | 12 | 8 |
| a removed member drops its copy without proof | 102 | 133 |
| objects are dropped before the record | 1 | 1 |
| a newcomer proposes before its consent is synced | 418 | 444 |
| a ledger ignores how far a start got | 21 | 11 |
| a peer forgets its ledger when it restarts | 324 | 118 |
| a restarted server votes without a quorum's word | 689 | 250 |
| a restarted server doesn't wait for objections | 17 | 41 |
| a founder breaks its promise | 46 | 20 |
| a founder answers before the sync | 9 | 16 |
| an init ignores the cluster config that was accepted | 460 | 750 |
| an operation is remembered for ever | 1 | 1 |
| lagging copies are never repaired | 1 | 2 |
| a dropped copy's word counts, without a config range | none in 4,000 | caught by a script |
| an offer from an earlier epoch is accepted in this one | none in 4,000 | caught by a script |
| an offer's votes count after its query began again | none in 4,000 | caught by a script |
| tombstones are dropped without a fence | 9 | 133 |
| a majority is enough to drop a tombstone | 1260 | 667 |
| a new tag may be below a dropped tombstone | 159 | 333 |
| a newcomer doesn't inherit the horizon | 5 | 35 |
| a copy ends with the first page | 28 | 21 |
| a copy ends with the first of its chunks to arrive | 523 | 444 |
| values that outgrew their chunk are left out | none in 8,000 | caught by a script |
| a restart is waited for without end | 349 | 195 |
| a restart gives up a copy that it has consented to | 9 | 57 |

The first two tombstone bugs were 0 in 5,000 until old values were kept back for the moment of the drop, and one server
heard of no delete. Three more were 0 in 5,000 before that and are caught by scripts (`reconfig/tombstones_test.go`, `register/script_test.go`): no fresh look at its own copy when a query's
view changes, a removed copy's config range that keeps growing, and a tombstone GC that ignores an earlier proposal.

Any change to the protocol deals the seeds afresh, so the test allows 20,000 for each.

## Which rollbacks and twins are injected

These are the ones that a ledger must catch. Disks that go back unnoticed, and then vote, are in [old-disks.md](old-disks.md#the-simulator).

A stale disk is caught if it meets a peer that saw the disk get further (in that peer's present life, or in its
saved ledger) before it votes. It may vote in one of its shards once a quorum has checked it and the other members are unreachable. It may join a new
shard once a majority of that shard has checked it. The simulator starts stale disks beside and in place of the real one, and cuts them off from half
their peers. It requires every peer that saw the disk get further to refuse them and no vote to leave them, and removes the disk at the moment when one of those two conditions holds.

The first form of this check failed on any vote by a stale disk, even in a shard that it joined later. A reviewer who wrote neither form judged that to be wrong: a disk
restored to some state and an honest disk that crashed in that state are the same bytes. If no member of the checking majority saw anything later, the two runs are
indistinguishable, and in the honest one promise 4 requires the join to finish. What can be required is the majority's check, which the system [had lacked](bugs/earlier.md#twins-could-both-take-the-same-seat).

**Not detected,** and so not injected: a stale disk that gets past that point because every peer that saw the disk get further is
unreachable, dead, or crashed within 2 s of what it saw. Each rollback or twin counts as a death under promise 2.

## The soak

A soak runs a million seeds in about 1.7 core-hours. [journal/runs/soaks.md](runs/soaks.md) has every soak and what it found.

## Long copies, restarts and recovery

Six tiny objects never fill a chunk, so some seeds shrink the pages and chunks instead (`core/limits`), pad the values, and
rewrite an object just as it is listed. Of 10,000 seeds, 1,742 reach a second page, 124 more chunks than a window, and 167 an
answer that no longer fits. The oracle now also requires a filled member to hold all that clients knew when its configuration
was chosen. The leak check counts a cached value's bytes, and so leaves the padding out.

A third of the seeds have announced restarts, in or out of turn, and one server in five never comes back.

`TestRecovery` (`-recoveries N`, 50 ms each) destroys most or all of a shard's members between two storms. The other shards answer, the lost
refuse, `Recover` brings back the newest that any survivor has, and the oracle and the history hold from there. 10,000 seeds passed.
None of the three found a bug.

## Hostile clients, tiny limits and growth

**The problem.** Millions of seeds had missed six defects of `417efe0` that real servers then showed. Every simulated client kept the rules,
no seed reached a cap, no internal record was damaged, and no run lasted long enough for anything to grow.

**Choice.** One new hostility for each class, each tried on the code of `417efe0`:

| added | what it finds there | how soon |
| --- | --- | --- |
| A quarter of the seeds have a forger, which reuses ids with any times that pass validation (`forgery.go`). `FuzzForgedAttempts` lets Go's fuzzer make its choices | a retry with a later birth stops servers | 5 of the first 658 seeds |
| A quarter make some or all of `core/limits` 1, 2, 3 or 6. No update may be told to date itself ahead of every clock | one late update locks a counter | 15 of 1,353 seeds |
| A fault damages a proposal or a page of outcomes, often on every disk. The rule of exactly once stays in force | a damaged proposal ends an object's updates | 10 of 1,353 seeds |
| A scene of 300 adds at once, with room for 16 outcomes | 206 end unknown, with no fault | always |
| A scene of 100 deletes a second, with 12 entries to a page | tombstone GC stops for good, and an index counts tombstones | always |
| `TestNothingGrows` replaces about 300 servers in 36 minutes, and counts every table by reflection | the vote log multiplies | after 20 to 48 replacements, in three cases of four |

Reflection finds the limits and the tables, so a new one is covered without a change here. Three limits go back to their defaults when the storm ends, since
at those a write is refused or left in doubt by design.

A first form of the growth test only compared the last third of a run with the second. That can't see what multiplies, which is level at its cap by then, so no table may
pass 4,000 items either. Tombstones did not pile up at 20 deletes a second: too few buckets differ between the copies at that rate.

`test/churn` now makes the same comparison on real servers. It sees only what the metrics show, and [did not single out the vote log](../results/large-fleets-and-churn.md#six-minutes-of-fast-churn-with-a-verdict).

## Not covered

Faults *during* a recovery, which `test/outside` has; rival recoveries and the return of servers given up for lost, which `test/faults` has.
Damaged files, which are the store's business.
