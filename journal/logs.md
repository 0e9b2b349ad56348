# Logs

**Problem.** A watch may skip values, so a chat without gaps had to be built from swaps, and collapsed at 20 messages a second. [Transactions](transactions.md) then gave
a step that adds 1 to a counter and puts under a numbered name. That was still no log:

- Its entries were objects, so 10,000 of them ended every watch of their place.
- It deleted one entry for each append, so a lowered count stranded the rest.
- A put or a delete of the counter gave numbers out twice, and no follower could tell.
- An ordered client made one append in each round trip.

`internal/core/logs`, `core/update/log.go`, `api/log.go` and `frontend/watch/logfeed.go` have what was built. The old step remains as `PutNext`, since the banks of the fault tests want their entries in the same snapshot as their accounts.

## Where a log lives

| option | verdict |
| --- | --- |
| Ordinary objects under a prefix that the user picks | All four faults above |
| Hidden entries, and the log's name is an object that holds the last number | `Get` and `List` would show logs for free. But a put is blind, so nothing would notice that it had orphaned a million entries, and a restore that puts objects one by one would look like such a put |
| **Hidden records, and names of their own** | Built. No call on an object can harm a log. It costs two more calls, `DeleteLog` and `ListLogs` |

Records are reserved names, but not *internal* ones, so copying, repair, expiry and recovery treat them as objects and needed no change. `logs.Owner` gives their place, shard and rights.

## Trimming

A trim only moves the head, so it is atomic at any size. Who then deletes the entries?

| option | verdict |
| --- | --- |
| The trim itself | A commit is bounded, and a log isn't |
| Each later append deletes a few | Strands them if nobody appends again, as after every delete |
| The client calls until it is done | Strands them if it dies, and three clients would need the loop |
| **The sequencer, one batch in each round trip** | Built |

The sequencer's memory is soft, and we first meant to keep a durable list of logs to sweep. None is needed. Every proposal has the head of each unswept log, and every proposal
is adopted by somebody within the outcome window, if only to be retired.

Trimming by age is each entry's own time to live, so the head doesn't know which entries exist. To delete a log of one-minute entries after a year would then have written a tombstone
for every entry that it ever had. The head therefore keeps two dates, and moves past a run of entries once all of them are due.
That was not enough. With 1,400 appends a second that lived 15 s, each entry's expiry was an update with a read of its own, and `ReadLog` of the oldest entry searched through the tombstones.
Now one expiry trims all that the sequencer's own copy shows as overdue, and the sweep deletes them together. One run of each, on three cores of a busy machine, read from the furthest region:

| | oldest entry read in | appends' p99 |
| --- | --- | --- |
| before any had expired | 0.17 s | |
| each entry expires alone | 0.8 to 3.0 s | 2,502 ms |
| **an expiry trims the overdue run** | 0.33 to 0.54 s | 116 ms |

We dropped a rule that expiries must rise with the numbers: one entry without a time to live would have pinned all later ones. Mixed times leave gaps, and a follower is told of each.

## One log and the next

A follower that reconnects after number 7 must not be given entry 8 of a new log of that name. To keep every head for ever would solve that, and leak a name for each room that ever had a chat.
Instead a log's indexes start at 256 times its first revision, so they are never used again, and that start is the log's id. A client passes it back. The id also changes with a recovery, which may lose a log's end.
It is not in the clients' surface, so a number that an application saves has no such protection.

## Following

| option | verdict |
| --- | --- |
| The client long-polls `ReadLog` | The thinnest client. But three clients' watchdogs take a held request for a sick server, and each follower costs its own replay |
| Push, with a queue for each follower | Memory grows with followers, and a full queue needs a second path anyway |
| **Push, and a follower is only a position** | Built. One feed for each log and server keeps the entries that some follower has yet to take, up to 1 MiB. Others read pages |

The feed may lag, so it never decides that a follower is trimmed or that its log is gone. Only a fresh read does.

## Appending

Appends go through the client's queue for their name, as adds do. So the waiting ones become one commit, and commits form a [chain](chains.md), with almost no new code.

Measured with `theseus bench` at `823d7fb8`: three servers and three default clients on eight cores, round trips of 40, 80 and 120 ms, each client appending and following. There were three runs of 15 s for each build, in turn.
The host took CPU from the first run of each, which is in brackets. No call failed, and no follower saw a gap.

| appends a second | client | p50 from a / b / c, ms | p99 from c | server CPU an append |
| --- | --- | --- | --- | --- |
| 1,000 | batches only | 72 / 72 / 135 (82 / 83 / 149) | 184, 185 (268) | 0.62 ms |
| 1,000 | **batches and chains** | 52 / 52 / 97 (55 / 55 / 101) | 115, 121 (177) | 0.98 ms |
| 3,000 | batches only | 72 / 72 / 139 (82 / 82 / 151) | 187, 188 (315) | 0.27 ms |
| 3,000 | **batches and chains** | 56 / 56 / 104 (60 / 61 / 107) | 135, 157 (196) | 0.41 ms |

Batches alone reach the rate. Chains save half a round trip, for half as much CPU again; to do without, take `api.Append` out of `chainKindOf`.
In the same six runs, 20 rooms at home with 20 appends and 20 trades a second each, on nine servers, saw an entry after 6 ms at p50 and 11 to 13 at p99 (97 and 139 in the two disturbed runs).
A follower that catches up from the furthest region reads about 5,000 entries a second, since a page takes two round trips.

## Backups

Entries never change, so a backup could stream them after its snapshot, with no bound on a log's size. But "save a checkpoint and trim up to it" is one transaction,
and such a backup could have the old checkpoint and lack the entries after it. So logs are part of their place's snapshot, and that is in memory. A log of many gigabytes was not tried.

A restore puts records one by one, beside whatever the cluster has. The sequencer takes an entry only if the live head has its index, so the restore needs no rules about mixing two logs.
We first left one case open, a name with no tag whose log begins during the backup. That [tore a transaction](bugs/backup-tears-new-log.md), and is fixed.

## What the checks found

Seeds from 17,000,000,000 have logs, with a model that is built from the calls' steps. Six planted bugs were each caught within 50 seeds. `log.pml` has three more.
The first 10,000 seeds found:

- A sweep's tombstones pushed a place's commits out of its members' history, so a paged snapshot started over until it gave up. Sweeps are now paced, and dropping one from the history resets nobody.
- [An older hang](bugs/crowded-place-never-resumes.md) of any place.
- Twice, a fault of the oracle, which took an empty page for one of an earlier log. It now goes by the page's cursor.
- Four seeds that copy 200 bytes a second missed a one-minute limit, and passed when given six. We guessed that they had too many records for that rate, and raised it to 2,000.
  The guess was wrong, and [the rate is back](test-changes.md#logs).

Those 10,000 were run again after that. None gave a wrong answer, and three missed progress. One was [another older hang](bugs/full-queue-drops-put-back.md). The others were [a wait for dead members](bugs/empty-proposal-waits-for-dead-members.md) and [comparisons that piled up](bugs/comparisons-pile-up.md).

Reading found two more. `ageLog` could have taken the tombstones of a log that a restore was overwriting for expiries. And a sweep beside the largest commit could exceed what a peer accepts as a value, which would have stopped the place. `maySweep` now bounds it.

The outside check ran seeds 5 to 11 with three logs, on three or six servers with three copies, at half load: 25,288 acknowledged appends and 4,347 of unknown outcome, and nothing broke.
