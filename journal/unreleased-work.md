# The unreleased work in `f371c098`

After `a7246072` came logs, transactions in every client, speed work and many fixes. They never passed CI together, and only fixes were wanted next.
Their separate commits are lost. `f371c098` has their last tree as one commit, and `3f4bb5c7` takes it out again.
[Logs](logs.md) and [transactions everywhere](transactions-everywhere.md) have since been taken up, and fitted to the newer rules.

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
