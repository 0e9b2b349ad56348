# Logs

**Problem.** A watch may skip values, so a chat without gaps had to be built from swaps, and collapsed at 20 messages a second. [Transactions](transactions.md) then gave
a step that adds 1 to a counter and puts under a numbered name. That was still no log:

- Its entries were objects, so 10,000 of them ended every watch of their place.
- It deleted one entry for each append, so a lowered count stranded the rest.
- A put or a delete of the counter gave numbers out twice, and no follower could tell.
- An ordered client made one append in each round trip.

`internal/core/logs`, `core/update/log.go`, `api/logreader.go` and `frontend/watch/logfeed.go` have what was built. The old step remains, as `PutNext` inside and still as `client.Append`, since a release has documented it.
Logs were first built in [work that wasn't released](unreleased-work.md). The figures under *Trimming* and *Appending* are from that build, and [the last sections](#what-changed-before-release) say what differs.

## Where a log lives

| option | verdict |
| --- | --- |
| Ordinary objects under a prefix that the user picks | All four faults above |
| Hidden entries, and the log's name is an object that holds the last number | `Get` and `List` would show logs for free. But a put is blind, so nothing would notice that it had orphaned a million entries, and a restore that puts objects one by one would look like such a put |
| **Hidden records, and names of their own** | Built. No call on an object can harm a log. It costs two more calls, `DeleteLog` and `ListLogs` |

Records have a prefix of their own, outside the core's reserved one, so copying, repair, expiry and recovery treat them as objects and needed no change.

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

Trimming by age is a time to live on each entry's record, so the head doesn't know which entries exist. To delete a log of one-minute entries after a year would then have written a tombstone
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

## What changed before release

A game's developer tried the first build as a chat among players who can't be trusted. A format can't change after its release, so these came first.

**An entry has its writer and its time.** The sequencer writes both into the record, around the value and its writer's own checksum. The subject comes from the token's check, and no field of the wire can carry one.
The time could have been the version's revision, for nothing. But a client's `born` can push that ahead, and a restore gives new versions. An append now needs a confirmed clock, as any write with a time to live does.

**How much a log keeps is in its head.** With `keep` and `ttl` on each append, whoever may append can erase the chat, or leave a gap that ends every follower. So an append has only a value, and `Retain` is a step of its own, for which a right can be withheld.
A shorter time to live applies to later entries only. To apply it to all would take a timer for each log, or a read that judges by its own clock, which no other read does.

**Every log is in a tagged place.** The first build put a log with no tag in the place of the object of that name. That needed `logs.Owner` in sharding and in `PlaceOf`, tore backups, and left such a log open during its restore.
Now the records of such a log have a tag made from its name. The price is that it shares no transaction with that object, and that its name can't have a stray `{`.

**A restore writes a log through a step.**

| option | verdict |
| --- | --- |
| Put the records under their old names | The first build. It must wait for the old log's sweep, needs a guard against entries that no head has, and lets a record's name through validation |
| Append each entry again | Loses the writers, the times and the numbers |
| **`RestoreLog`: the head drops the old entries and takes new indexes, and each entry then fills one** | Built. No index is ever used twice, so a sweep can't meet it, and a restore that is run again just starts the log over. Only an administrator may send it |

A backup asks for a place `with_logs`. The first build put that into the prefix, and an older coordinator would have answered such a prefix with an empty place.

**An upgrade.** An older sequencer drops a step or an action that it doesn't know, so it never ignores a bound. But its caller would only time out. So gossip says who knows them, and a relay refuses at once while any member doesn't.

**Bounds on an add** are an action of their own on both wires, for the same reason, and fail as a condition does. A client neither merges nor chains such adds: each one's verdict is its own.

**Not done.** Under `--survive zone`, the far copy's lag follows a log's head and not its entries. After a recovery an inherited head isn't swept until the log's next step, since a copy may have a later one.

## What the checks found

Seeds from 17,000,000,000 have logs and bounded adds, with a model that is built from the calls' steps. They also run with the loss of a region, where each entry that a reader was given must be in the recovered place.
The simulator plays no restore, and stops judging a log after its place has been recovered. Real clusters test those. The seeds catch seven planted bugs, each within 130.
`history.CheckLog` judges what real clusters' writers, readers and followers were told, against real time too.
Two more planted bugs need scenes: a reader that passes a gap took 2,505 seeds, and 100 losses of a region missed a follower that is shown what only the home has. `log.pml` has three planted bugs.

Some 5,000 more seeds found [a bug of recovery's](bugs/sifted-orphan-passes-for-gapless.md), and three faults of the oracle. Two stalls had clocks up to an hour apart, and no cluster clock:

- **Untraced:** in one of those seeds, an idle place's sequencer proposes every 2 s, and never rests. Its number wasn't kept, and 1,500 seeds from 17,000,010,000 don't show it at `ed2387d6`.
- With logs switched on in 1,100 seeds of disasters, two never finish saving a log's records under `lost+found/`. We blamed rival sequencers, which do outbid each other there. **The cause is the simulator's coarse timers**, at least in seed 8,000,000,466 at `ed2387d6`, with `hasLogs` true for it.
  The place's revision is 5 s ahead of the relay's clock, so the update is refused as too old, and given a time that would do. It is sent again at the next tick. While the simulator waits for repair, ticks are 1.5 s apart, and that seed keeps outcomes for 1 s.
  It fails with ticks of 1,000, 1,100 and 1,400 ms, and passes with 100, 400 and 900. Real servers keep outcomes for 10 s. The ticks are left as they are, since no committed seed has both logs and disasters.

In the same run, seed 8,000,000,528 failed the oracle of recoveries with no loss. A first recovery gave up a running server, and its only heir rebooted 0.2 s later. The second recovery rightly saved that server's values under `lost+found/`.
By reading, the oracle still had the survivors of the first loss, as it looks only twice a second whether a shard works again.

The first build's bugs, each with its test here: a follower that slept through a restore, a restore that skipped a log which had just been deleted, a backup that tore an object from its new log,
disks in their reserve that took no trim, a follower that never got past a busy trim, and a record that no member could read. `git show f371c098:journal/bugs` has their stories.
