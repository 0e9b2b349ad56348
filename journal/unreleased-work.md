# The unreleased work in `f371c098`

After `a7246072` came logs, transactions in every client, speed work and many fixes. They never passed CI together, and only fixes were wanted next.
Their separate commits are lost. `f371c098` has their last tree as one commit, and `3f4bb5c7` takes it out again. Take the features up from there.

## Its fixes

Names are those of its `journal/bugs/`.

| verdict | bugs |
| --- | --- |
| Brought back | `ci-watcher-renews-for-ever`, `comparisons-pile-up`, `crowded-place-never-resumes`, `empty-proposal-waits-for-dead-members`, `full-queue-drops-put-back`, `large-snapshot-outruns-token`, `lost-proposal-slow-to-write-off`, `outbid-gc-blocks-the-next`, `own-adds-starve-whole-batches`, `refused-subscription-is-forgotten`, `saved-entries-block-repair`, `starved-server-leaves-writes-unknown`, `unpaid-chunk-outlasts-pullers` |
| Brought back, and had no entry | [a retry's version](bugs/retry-adopts-guess-under-tombstone.md), [a checkpoint's room](bugs/checkpoint-fills-disk.md), [a starved client](bugs/starved-client-blames-server.md), and flags with leading zeros |
| Brought back in part | `given-up-log-entries-not-saved`, as [far as it is about proposals](bugs/given-up-commits-not-saved.md). `recovery-tears-transactions`, with [places held back and not shards](whole-places.md) |
| Fixed another way | By [eras](bugs/given-up-copies-return.md): `forget-merges-given-up-copy`, `given-up-server-keeps-seat`, `orphan-brings-back-given-up-put`, `second-recovery-merges-undated-copy`, `proof-passes-given-up-delete`, `update-returns-after-recovery`. By [one path for calls](one-path-for-calls.md): `held-snapshot-overtaken` |
| Open there, with its test back; [the index](bugs/README.md) has its state | `lost-proposal-delays-new-space`, `new-space-waits-for-amnesiac`, and further cases of `caught-up-disk-refused-late` and `reserve-allowance-stops-conditions` |
| Untraced there, and [fixed since](verdicts.md#lost-data) | `dead-leaver-keeps-seats` |
| Open | `ci-shared-disk-stalls`: see below |
| Only in code that didn't land | `backup-tears-new-log`, `claims-starve-wide-write`, `far-exec-loses-hot-key`, `follower-sleeps-through-restore`, `getmany-outruns-token`, `guards-dropped-silently`, `redis-client-carries-on-lost-transaction`, `redis-transactions-refused-without-cause`, `reserve-stops-trims`, `restore-skips-deleted-log`, `transact-waits-for-itself`, `trimmed-follower-never-resumes`, `unreadable-record-stops-log` |

Of its stricter checks, the model of an operator's word and the scene of a place under unconfirmed time are back. These are not: a flapping server that fails no call, with the test for deafness that it needs, and the storm's repeated recoveries.
The limits that it added to the conditions, promises and known issues are of three kinds: those of logs, `Transact` and Redis's transactions, which didn't land; those of its recovery, which [eras](eras.md) and whole places have replaced; and older ones in new words.

## What failed in its CI

| test | cause |
| --- | --- |
| `TestEachSpaceHasNamesOfItsOwn` | [The test](bugs/ci-watcher-renews-for-ever.md) |
| `TestRedisCommandsAreAtomicThroughDeaths` | [The product](bugs/refused-subscription-is-forgotten.md) |
| `TestMutations` | A stale quote. `./test.sh quotes` now finds those in seconds, and CI runs it first |
| Four others, in one run | Probably a stall of the one disk that all jobs share: each fails so if its volume is frozen. That work moved the data to memory, which weakens the tests, so we didn't. We hand out 0.95 cores for each, not 1.15, **which is not shown to help** |

## The last fixes

CI failed one job at `187f6057`. In `TestACutOffRegionMovesNothingWithFiveCopies`, one server began to copy one shard. No answer was wrong. The logs don't say why.
It didn't show again in 44 runs there, in 44 at `f84ebdee`, or in 400 simulated cuts at each. The planner's logic had not changed, so we infer an older race, which `f84ebdee` has too.

There was no time to trace it and run CI again. **So the code and the manual went back to `f84ebdee`,** the last commit that had passed whole. Only the journal, the results and the known issues keep what was learnt.

`187f6057` has all of that work, with its tests and a revised manual. Every other job passed there. To take it up, restore that tree, trace the failure, and run CI. It has disk format 6 and wire version 10. These commits changed more than documents:

| commit | what it did |
| --- | --- |
| `f77f2057` | Make doc comments, help texts and OpenAPI agree with the conditions |
| `cf4a172c` | Enforce in CI that hiccups fail no call, and that overload leaves little unknown |
| `9c2f0469` | Draw a reset before a queued Redis write, or refuse the write |
| `d1f1ade2` | Settle what the guide, the runbook and the short promises said differently |
| `0e2b75fb` | Heed a close during the wait for a reset, and refuse no command for its own length |
| `f351bc16` | Wait until a paused server has stopped |
| `fd751853` | Trust a proposal after a recovery only if the lost servers are of one region |
| `687744e7` | Save a left-out copy outside a held place while its shard lies in one region |
| `02606ba4` | Judge a lost server by its recorded region |
| `aefe06f1` | Force another, higher view when an heir has restarted since it drew its nonce |
| `7916e4d6` | Require that a repeated recovery overrules whatever the first may have forced |
| `e878ae43` | Give up a set-aside disk shard by shard, as the new copies are finished |
| `cf85ecfa` | Raise an older disk's format once its server works on a shard, so that older builds refuse it |
| `fbe4ba2c` | Mend a set-aside disk's flipped bits from their echoes; show three open bugs |
| `235343d7` | Test again that a caller with no answer yet is served; record the wait's cost |
| `f5c7cb02` | Refuse no watch for good while reads of places take its room |
| `3c86819c` | Show two open bugs of disks that have gone back |
| `9d289325` | Put the time in doubt when slow clocks may have been set right after an outage |
| `cac22f86` | Keep the two refusals to elect apart |
| `d89993b7` | Admit a recovery's heir at the servers that it has left out |
| `325a447a` | Show two open bugs: a watch that its client's gets restart, and a thin link that copying excuses |
| `dc17bb3c` | Refuse to run beside builds that lack the clock's step and the heir's greeting |
| `57410d79` | An interrupted drain command exits 6, and an init that has taken effect 4 |
| `a124ec90` | The test of a shrinking set-aside disk allows for a backfill that has ended |
| `fc2b3f64` | A split disk has its names twice, and a bad sector holds up only its own segment |
| `4eeaf0fd` | Let a far copy soon pass over a source that doesn't vote yet |
| `a0e83e4a` | Let no newcomers' clocks outvote the servers that have had the time |
| `c7f95555` | Confirm no time after a late beat until the peers have been asked again |
| `22bfb464` | Record the check of late beats, and the newcomers' vote |
| `15d8b867` | Say that falsely named servers make objects late |
| `a9bbc19d` | Test that newcomers turn no lead back |
| `83a82f6a` | A merge that keeps promises takes no doubtful tag |
| `19d0f6a5` | Say what a drain exits with, and which places a restore can't close |
| `1a5aec5d` | Count short outages, and hold a running clock at a step of any size |
| `509c5d45` | Make the suspension outlast the margin |
| `51ebd742` | Save a left-out copy outside its place while the far copy is down |
| `a600dac1` | Admit a recovery's heir beside a seat in a later space |
| `880233b4` | Test a later member that hears of the recovery second-hand |
| `8dd5aaa4` | Give no word in the simulator for a step that only a minority's clocks took |
| `f321a697` | No error passes for a set-aside disk with nothing left |
| `56d14253` | Two tests of split disks check a lost summary, and that the backfill was under way |
| `fda92a76` | Status and the runbook say to keep a set-aside disk; its saving on a full server is an open bug |
| `504c9c45` | Let a server's own reads of a place pass beside a dead far copy |
| `225e51df` | Save that a server has never had the time |
| `d78f7783` | Show that a long DEL outlives a hidden close; record the newcomer's restart |
| `c0f885a1` | Fetch a place's proposal by itself when versions come without it |
| `d7588728` | Trace two failing seeds, and record an attempt to order recoveries by the wall clock |
