# Transactions, snapshots and an ordered feed

**Problem.** Nothing spanned two objects. A sword that moved between two bags was seen in both. A safe trade took 108 lines of two-phase commit,
and a chat without gaps collapsed at 20 messages a second. A warm commit should take one round trip, and one log should carry 1,000 appends a second
from three regions. Ordinary names must pay nothing.

`internal/core/update/doc.go` describes what was built.

## One sequencer for each place

| option | verdict |
| --- | --- |
| An update of several objects, beside plain writes | Not strictly serializable. "If x is unchanged, write y" reads x. A client then puts x and gets the old y. The transaction is before the put and after the get |
| Intents and a commit record | Three round trips, and every plain read must resolve intents |
| One object that holds a map | Each change sends everything |
| A sequencer for each shard | Unrelated places stall together |
| **A sequencer for each place, in spaces that ask for it** | Built. It is the [updates' Paxos](read-modify-write.md) with another state, so ballots, outcomes, pages, chains and takeovers are the same code |

Cassandra's Accord has the same rule, by table: it is right only if every write goes through it. The read is a Paxos quorum read: a quorum read, and a wait for what is pending.
The limit of 128 names is etcd's.

## Where it departs from the plan

| the plan | built | why |
| --- | --- | --- |
| Each answer to a query names the member's proposal | A probe of its own, beside the reads | Package `register` is unchanged, so ordinary reads pay nothing. One probe serves all of a place's reads for 2.5 ms. The model shows that the quorums needn't be the same |
| A member answers its callers from the proposal's outcomes, and the sequencer answers failures | The sequencer sends every answer with the proposal, and the member holds it until that is chosen | One path, and a failure with its value also takes one round trip |
| An idle ballot is closed, and readers recall that | A place is live or retired. A member that has no memory of a live one has an empty transaction chosen | One state fewer |
| The base rises once a quorum holds the versions | It waits up to a second for every member that is up | See *Recovery* |
| Tombstones are released at a chosen base | They aren't held at all | A delete is itself in the sequence, so no later proposal has an older version. Votes from before a collection count for nothing (`-DLATE_VOTES`). Those from before a recovery [are held after all](bugs/outdated-proposal-revives-deleted.md) |
| A later ballot retires the proposal | That ballot first has an empty proposal chosen | Otherwise a transaction that a minority had could be chosen afterwards, with a revision that watchers had already passed (`retire.pml -DAT_ONCE`) |
| The feed belongs to one copy | Its cursor is a revision, which means the same at every member | A follower can move without a new snapshot |

A plain put becomes an update with the write's id. Clients order a put after one of unknown outcome only by tag ranges. So a put that comes after its
range has ended reads its name, and is refused if a later version is there. To refuse every late put would fail those that wake an idle place.

## Recovery

A recovery needed no code to apply proposals: the first read finds the survivor's, and has it chosen. The danger is in what has *left* the proposal.

| rule | a lone survivor has |
| --- | --- |
| Trim at a quorum | A torn state, if it was merely the furthest member and missed one proposal (`ledger.pml -DRECOVER -DQUORUM_TRIM`, and a scene) |
| **Trim once every member that is up holds the commit** | The state after some transaction, if it was in step, or has been down ever since it was |
| The same, while the survivor is catching up object by object | **Possibly a torn state** (`-DRECOVER -DBEHIND`) |

A recovery [holds such a place back](whole-places.md). It also covers an old copy merged with a stand-in's partial one. Two ways were worked out on paper and dropped:

- A copy takes a place only as a whole. A stand-in would then have to fetch a whole log before it could vote, and every kind of pull would need staging.
- The proposal has a digest of the place, so that a tear is at least detected. That needs the old version of each name written, so a blind put or an append would need a read.

With `--survive region`, a commit leaves the proposal only once two regions hold it, and the answer waits until two regions have the proposal.

## A proposal that nobody can read

An ordinary object's is written off by itself, since nothing in it was acknowledged. A place's may have acknowledged commits. The parity of its number says whether it has any,
and a disk keeps that even if it loses the value. Without commits the place goes on. With commits it stops until an operator runs the `put-back` that `status` prints.
A place that has been idle for a second has none.

## Backups

A place's names needn't share a prefix (`bag/{r}/ada`, `gold/{r}`), so a page of a place searches its shard's index. That is quadratic in the places of a shard, and was not measured on a large space.
A listing can miss a place whose only object moves to an earlier name, so the backup lists tombstones too. It still missed such a place if that tombstone was collected between two pages, and so [now lists places](bugs/backup-misses-moved-place.md).

## Measured

Three real servers with round trips of 40, 80 and 120 ms, and their clients, on four cores of a machine that was shared (load 12 of 32). Appends of 100 bytes to one log came at random,
a third from each region, from unordered clients. Each row is one run of 12 s, less its first two. Every number was given once, and the log had exactly as many entries as were acknowledged.

| appends a second | p50 from a / b / c, ms | p99 | failed |
| --- | --- | --- | --- |
| 30 | 44 / 44 / 84 | 49 / 50 / 88 | 0 |
| 1,050 | 49 / 49 / 89 | 57 / 56 / 96 | 0 |
| 4,000 | 52 / 52 / 92 | 67 / 67 / 110 | 0 |

The round trips alone are 40 / 40 / 80. The rise under load is mostly by design: a proposal repeats its commits, so large ones are up to 10 ms apart. Other gaps were not tried.
A snapshot of the log's 47,948 entries took 1.3 s.

## What the checks found

`ledger.pml` has 5.9 million states with snapshots and 15 million with a collection, so those searches need `-full`. The two models have ten planted bugs.

One seed in eleven has a bank, and so has every seed from 7,000,000,000. The oracle counts the votes as they are sent, and so knows the step at which each commit is chosen.
Fourteen planted bugs are caught by seeds, the rarest by the 671st. Three more need scenes: 5,000 seeds missed a sequencer that trusts its reads from before its promises.

The first 8,000 seeds found one real bug, before it was merged. A read of an object whose tombstone was not yet synced took the path that waits for a sweep, and that path reads the register alone.

About 35,000 more seeds, on later builds, showed no wrong answer. Seven failed. In four, the catalogue of spaces had lost its own proposal on every disk, and stayed damaged.
Two were the check of a restarted disk in a space that had just been founded. In one, the simulated operator never wrote a place's lost proposal off, because a member had been down the first time.

Two stalls were found by reading and by load, also before it could be used. A snapshot began again whenever an object was overdue, so a busy log with a time to live could never be read. It now goes by the time at which it began.
And a listing waited for every place with a live proposal, so it timed out after puts of 5,000 names with no tag. It now passes over those whose tag shows no commits.

## What a tester found

The outside check ran its whole load in such a space, with [three banks](../test/storm/README.md). Two of its first five seeds showed [watchers that stopped for good](bugs/sequenced-watch-stuck-after-reset.md).
After that fix, seeds 4 to 15 held, the last four with five copies. So did three with a home and `--survive region`. Of 18,127 acknowledged transfers, and 2,246 of unknown outcome, none was torn, lost or repeated.
Four recoveries under load, each from a lone survivor that was in step, left all of their 20 places whole.

A build whose default space has transactions put the existing tests of the three clients, Redis, HTTP and the command line through sequenced places. That needs only an overlay of `Catalogue.Table`.

Probes found [a large put refused](bugs/late-large-put-refused.md), [late expiries](bugs/sequenced-expiry-late-for-watchers.md) and [a starved watch](bugs/own-adds-starve-whole-batches.md).
Listings missed nothing under 100 writers of new places, but took up to 5 s for 7,400 names. A backup of 8,300 objects, half of them each in a tagged place, took 49 s. Both were on four overloaded cores.

## Not built

[Logs](logs.md), [the other interfaces and turns for transactions](transactions-everywhere.md) came later.

- Chains of transactions other than appends. An ordered client has one under way for each name.
- Proposals that leave out what a member is known to have.
