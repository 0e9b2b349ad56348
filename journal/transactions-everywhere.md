# Transactions and logs over Redis, HTTP and the command line

**Problem.** Only the native protocol had [transactions](transactions.md) and [logs](logs.md). A commit is conditions and writes, and returns nothing but totals.
Redis's `MULTI` is any commands, reads included, and without `WATCH` it never fails for a rival. redis-py wraps every pipeline in one.
This was first built in [work that wasn't released](unreleased-work.md), and the figures are that build's unless they say otherwise.

## Running a `MULTI`

| option | verdict |
| --- | --- |
| Take only the commands that are steps | No reads, no `SET NX`, no count from `DEL`. Most real pipelines would fail |
| Run Redis's commands in the sequencer | A second copy of forty commands, in the core. A retry is answered from the outcomes, so those would have to keep values |
| Snapshot all the keys, run the commands, commit if none has changed | Simple, but two round trips, and two `INCR`s of one key conflict |
| **Run the ordinary commands against a draft** | Built: `resp/draft.go` |

The draft takes each command's requests in place of the servers, and asks of a key as little as the commands need:

- A blind write or an add is a step, and conflicts with nothing. An add also reports its counter's expiry, so a `GET` or `TTL` after it is answered from the receipt.
- A condition on existence is guessed to hold, and checked in the commit. A wrong guess costs a round trip.
- A key whose value is needed is *pinned*: read in a snapshot, and checked by version. So is a counter whose add has failed, since in Redis the other commands still apply.

Three servers with round trips of 40, 80 and 120 ms, and redis-py, all on two cores. Each cell is one run, of 3 s or 8 s. The nine clients share the same keys.

| in `MULTI` | one client in a, p50 ms | three in each region: calls from a / b / c | their p50 | failed |
| --- | --- | --- | --- | --- |
| `DECR a`, `INCR b`, `GET a` | 43 | 526 / 524 / 282 | 45 / 45 / 84 | 0 |
| `SET a 0 EX NX`, `INCR a`, `PTTL a` | 86 | 270 / 269 / 141 | 87 / 88 / 168 | 0 |
| `GET a`, `INCR a` | 84 | 74 / 72 / 3 | 165 / 171 / 3,051 | 3, in c |
| `APPEND a`, `INCR b` | 83 | 79 / 71 / 4 | 90 / 91 / 3,903 | 2, in c |

The last two rows are what the third option would give every transaction. They were taken with backoff alone, under which a far region loses a hot pinned key until it gets `UNAVAILABLE`.

## A hot key

The first build had *claims*: a transaction that had lost twice asked the sequencer to hold others' writes of its names. That took 112 lines in the core, a field on the wire and a rule in every client.
It cost up to a third of a hot key's rate, and with nine clients it still failed 1, 0 and 2 calls in three runs of 8 s.

Since then, [turns](read-modify-write.md#turns-among-rivals) have come to places. So a transaction now contends for each name that it writes on a condition on its version, and no client knows of it.
Its turn allows three round trips, as it must read again. That made the regions even, but each server's own eight clients still won by lot, and some lost for 5 s. So they stand in a line, and no longer back off.

These are of today's build: 24 clients repeat `GET`, `INCR` on one key until 120 have won, with round trips of 40, 80 and 120 ms, on three cores of a busy machine. Three runs each, not alternated.

| | wins from c | failed | seconds, with the cluster's start |
| --- | --- | --- | --- |
| backoff alone | 8, 8, 8: one for each client, which fits their winning only once the others had stopped | 9, 9, 8 | 14, 12, 12 |
| turns | 36, 37, 35 | 6, 4, 5 | 17, 15, 15 |
| **turns and a line** | 31, 31, 31 | 0, 0, 0 | 20, 18, 18 |

Fairness costs about a third of the key's rate, since a far win takes longer. A `WATCH` loop gets the turns and not the line, as its client decides when it tries.

## `WATCH` of an absent key

A put and a delete leave it absent again, and Redis aborts all the same.

| option | verdict |
| --- | --- |
| Check the tombstone's version | It may be collected at any time |
| Replay the place's commits before `EXEC` | Misses those between the replay and the commit |
| **A condition, `IfStillAbsent`, with the snapshot's revision** | Built. A name with no record counts as written just under the shard's floor |

So a collection between `WATCH` and `EXEC` can abort a transaction without cause, once. `absent.pml` models the rule. Seeds catch its absence, and a scene catches a missing floor.

A wrong guess: a place that has only failures would keep a revision under the floor, and abort for ever. A line that raised it was written, and its planted absence was never caught.
A floor ends every earlier ballot, and a new ballot raises the revision. The line went.

## When `WATCH` fails

After an error, a piped `redis-cli` goes on and commits unguarded. To doom the next `EXEC` would hurt redis-py, which then returns the connection to its pool with no `UNWATCH`.
So `WATCH` refuses only what Redis would. It answers `OK` if its keys span places or can't be read, and the transaction reports that.

## Commands on several keys

`MGET`, `EXISTS` and `DEL` across places still work, since session stores need them. The rule is that each place's names are taken at one moment.
More than 128 of one place are done in parts: the first build refused them, but a release has since served them. Values that fit in no snapshot are read singly, and confirmed by a commit of checks.

About 80,000 random commands on two connections, with 1,170 aborted watches, got the same replies as from Redis 8.8, but for the wording of errors.

## JSON and HTTP

- A transaction is one list of steps, and not conditions beside writes, because order matters and a failure names its step.
- `encoding/json` takes keys in any case, the last of two, and null for nothing. `"if_version": null` would have been a blind write, so objects are read by tokens. Its successor's module still calls itself experimental.
- An event's id is the entry's number and the log's identity. With the number alone, an `EventSource` would resume in a log that had been deleted and begun again.
- Logs have `theseus log`, and no `--log` on `delete`: every flag is also a variable, and `THESEUS_LOG` is a likely name for something else.
- Every write goes one way, `Frontend.change`. So a commit, an append and a trim have the [ids](http-write-ids.md) that a put has, and a key's record keeps the totals.
- An append with `keep` or `ttl_ms` becomes a retain and an append, since [retention belongs to the log](logs.md#what-changed-before-release). A failure still counts the steps as they were written.

## The other clients

They have Go's calls, but for `SnapshotPlace` and the numbered put: `GetPlace` is a snapshot in such a space, and logs replace the other. The conformance suite runs the same scenes in each.
The first build's `Transact` also had claims, a line for a client's own rivals, and a first try from what a watch had shown. They brought three of its bugs, and turns do the first job, so all three stayed out.
In C# a bound is a `Condition`: a new parameter would have broken callers, and a condition already keeps an add from being merged. C# lists no logs, as it lists no objects.

## `market.json`

[Later runs](../results/market.md) have all of its rooms. These are two runs of a tenth of its rooms (five at home, one spread) at `2d068d4c`, with all nine servers, its replacements and its death.
Servers and generator shared three cores of a busy machine, and the data was in memory.

| | run 1 | run 2 |
| --- | --- | --- |
| failed calls; violations | 0; 0 | 0; 0 |
| trades complete | 100% | 100% |
| at home, a trade is seen after: p50, p99 | 8.4, 46.1 ms | 8.6, 47.1 ms |
| at home, an entry is seen after: p50, p99 | 4.8, 27.8 ms | 5.1, 29.1 ms |
| longest freeze at home | 1.7 s | 1.8 s |
| a trade from the furthest visitor, with its retries: p99 | 2,654 ms | 1,573 ms |
| server CPU and allocation for each trade or append, idle work included | 4.1 ms, 327 kB | 4.1 ms, 324 kB |

The whole file on those cores is an overload: 217,161 of 288,423 calls failed, with no violation. A third of the home's appends got through, but under 1% of the trades.
It still allocated 254 kB for each operation, and [a profile](cost-of-a-market.md) of the tenth says where that may go.
