# Expiry: sweeps, and reads that wait for the delete

**Problem.** An object must go within a second of its time. 100,000 objects that fell due at one instant took 9 s to go on three servers,
and could be read meanwhile. Each expiry was an update: two phases of Paxos, three writes on each member, and two more to retire its state.
Unbounded, those updates had stopped the servers for 21 s, so each server ran 128 at a time. For a while the promise was narrowed to match.

## Options

| option | verdict |
| --- | --- |
| A server hides a value that is overdue by its own clock, as Redis does | Wrong. A read at a fast server finds it gone, and a later read at a slow one finds it there |
| Any member writes the tombstone by itself, under a tag just above the version's | Wrong. A renewal that read the version in time is chosen a moment later, so the object vanishes and comes back |
| More updates at a time | The cost stays: five writes and over a dozen messages for each object |
| Both phases of Paxos for a batch | Fewer messages, but at least two writes for each object, and two round trips. Not built |
| **A read or an update that finds an overdue value has it deleted first** | Built. Nobody is shown such a value, however long the backlog. By itself it does nothing for listings or watchers |
| **A sweep: the first phase for a batch, and no second phase** | Built. One write for each object, and one round trip for each shard |

## Why a sweep needs no second phase

Paxos needs its second phase because a later ballot might adopt a proposal that the first phase didn't see, or might propose something else.
`internal/core/expiry/sweep.go` rules out both. An idle sequencer *closes* its ballot, so a sweep can tell that no proposal is left to adopt.
And every later ballot is bound to make the same delete under the same tag. The clocks choose only the time up to which that binds.

Closing costs a write with a time to live one more small record on each member. It comes 250 ms after the last update, so that a busy object keeps its sequencer.
Any other ballot is closed [when its object is idle](bugs/expiry-late-after-update.md). An object that falls due while its ballot is open gets an update of its own, as before.

## What went wrong on the way

| found by | mistake |
| --- | --- |
| Spin | At first a member agreed if its own last ballot was closed. But answers come at different times. One member answered before a renewal, and another after the close, without having stored the renewed version. The sweep now names the closed ballot before it asks. 7,500 simulated seeds had missed this. It is the planted bug `OWN_BALLOT` |
| `TestNobodySeesAnObjectAfterItsTime` | A listing waited until its own copy had the tombstone, and then read the name. That tombstone wasn't synced yet, so the read returned the overdue value |
| the same test | Watchers heard after 2.1 s. Each server had 16,384 objects under way, and a watcher's reads queued behind them at every step. After 300 ms all three members were also sweeping the same shards in the same order. With 4,096, and each server's own shards first, they heard after 0.6 s |

## Measured

[The runs](../results/updates.md#a-mass-expiry) have 100,000 objects on three servers. No call that was answered showed an overdue object. On a quiet machine watchers
heard within 0.93 s, which is little slack. The sweep of the whole mass takes about 2 s with one core for each server, and a listing of it waits that long.

The sweeps of watched places end within about 0.3 s. What delays a watcher after that is its server's admission control: its reads queue with everyone else's, and a read
that has to delete its object costs as much as an update. The test reads ten places of 1,000 overdue objects at that very moment. With one busy core for each server, that is an overload.

| attempt | verdict |
| --- | --- |
| A window that follows the round trip: 1,024 objects under way at 1 ms, not 4,096 | Kept. With 4,096, one run of two on three shared cores had reads refused. No run with the smaller window had |
| A watched place leaves an object that has just fallen due to the sweep, and doesn't read it | Kept. Counters showed that the watched places then ran no update at all. The watchers' delay was too noisy to show a gain |
| Every read first waits up to 300 ms for a sweep | Dropped. Watchers heard no sooner: after 1.9 to 3.8 s in five runs. A waiting read holds its permit |
| A read that runs an update also takes the sweep's tombstone, if that comes first | Dropped. Watchers heard after 0.7, 1.4 and 2.5 s, which is no different |

## Work that somebody waits for goes first

After those attempts, watchers still heard after 3 to 6 s with two cores for everything, and reads were refused in one run of four. That had looked like a starved machine. It was two defects.
Reading found the first. Counters for each quarter of a second showed the second, where a profile had shown only that the servers were busy.

| defect | change |
| --- | --- |
| A read of an overdue object ran an update: two phases of Paxos, and a third round later to retire its state. That also opened a ballot, which took the object away from the sweeps | The read *hastens* the object: it moves it to the front of the schedule, and begins when the tombstone is on disk. A place's 1,000 reads then share two sweeps. A read runs an update only if a ballot is open, or after 2 s |
| The server of the watchers admitted 256 reads in each cycle, and a cycle took 250 ms. It was storing 14,000 tombstones a second for its peers' sweeps, which nobody was waiting for and which bypass admission | A heartbeat says whether reads queue at its sender. While they do anywhere, each server sweeps only 1,280 unwanted objects a second. Three quarters of the window are kept for the wanted ones |

The second change is safe for the promise because nobody can tell when an unwatched, unread object goes. It is bounded: sweeps that have yielded for 10 s don't yield for the next 10.
Neither change touches what a sweep or a read does, only when it begins, so `spec/sweep.pml` stands.

The earlier attempt to make reads wait for a sweep had failed because it didn't hasten that sweep. The reads waited 300 ms behind the backlog, and then ran their updates after all.

| build | the last watcher heard, on two cores | on one core |
| --- | --- | --- |
| Before | 3.3 to 6.4 s | 5.2 to 7.4 s |
| Reads hasten the sweep, and the window has room for them | 0.4 and 1.0 s | 4.9 to 7.3 s |
| **And other sweeps yield** | 0.4 to 0.5 s | 0.4 to 3.5 s, and under 1 s in 9 runs of 17 |

The bottleneck that is left is one quorum read for each watched tombstone. On one core those take about half a second, and the test's other reads land on top of them.

| not built | why |
| --- | --- |
| Tell watchers of a sweep's tombstones without a read | A member with a slow clock could still return the value until it has stored the tombstone. The index can now do this; see below |
| Ask the members to agree ahead of time | Their agreement raises `Horizon.Expired`, which binds every later ballot. A renewal in the last moment would be refused |
| Refuse a write whose second has too many expiries already | Users can't predict such a refusal, and a mass that nobody watches does no harm |

## A put with a time to live is a plain write

**Problem.** That put is how a headset says that it is present. It was an update, only because all its attempts had to agree on the expiry. So it took two round trips and left three tombstones.

| the expiry is the time to live after | verdict |
| --- | --- |
| the attempt's arrival | Wrong. Two copies of one tag would expire at different times, and a renewal could then undo a sweep (`TWO_EXPIRIES` in `spec/sweep.pml`) |
| the write's `Born` | Safe, but that is the client's estimate of the clock, which is late |
| **the tag's time** | Chosen. The first version still let a client's range cap the tag ([bugs.md](bugs/earlier.md#a-clients-late-clock-shortened-a-time-to-live)) |

One rule had to be added. An update reads its base first, so a majority has seen that version. A sweep didn't need to, since only chosen versions expired. But a retry may move a plain
write that only a minority has seen to a new tag, and a reader must not have seen it expire before that. So **a member agrees to a sweep only if it has the version** (`UNSEEN`).
A member that lags then objects to many objects. So an objection is now only a missing vote, and each object goes once any quorum has agreed to it.
Spin searched that with a handover, and with two rival sequencers. A handover together with a rival was stopped after 12 minutes, without an error.

The put's p99 is now a plain put's, and it takes about half of the CPU that it did ([runs](../results/expiry.md)). Sweeps stay as they were otherwise: locks and `EXPIRE` are still updates, and need their ballots closed.

**Watchers within a second, on any CPU,** was still missed then. A watched place could leave a large batch of tombstones to one index, and read none. That was built (`5b8e4a2`), showed no gain in
seven runs, and was removed. Without the listing and the reads of the test, watchers on one core still heard after 1.0 to 2.4 s. The core is busy with the other 95,000 tombstones, which three processes each store.

For a while a listing hastened its objects as a read does, which saved a class of urgency. Watchers on two cores then heard after 1.1 to 1.4 s, against 0.8 to 1.0, and two runs on one core failed. The class is back.

## Watchers within a second on one core

**Problem.** With three servers and the client on one core, watchers heard of a mass expiry after 1.7 to 3.1 s. We counted sweeps, stored tombstones, reads, CPU and collections in each server for each tenth of a second.
Much of that time went on other work than the 5,000 watched objects. The index alone again showed no gain (3.3 s), because that other work filled the core. No change here alters what a sweep or a read does, so `spec/sweep.pml` stands.

| where the time went | change | the last watcher heard without it, s |
| --- | --- | --- |
| The collector marked 650,000 objects, for 0.2 s in each server. Two fifths were the 32 parts of each shard's tables of names, which took 82 MB for 100,000 names | A table is divided only once it has 2,048 names | 0.83 to 1.75 |
| The other members swept unwatched objects, and every member stored those tombstones | A member that sees a large urgent sweep pauses its own routine ones for half a second | 1.16 to 1.36 |
| A place read each tombstone, and a new watcher read each overdue object | A place takes many tombstones from one index, and leaves overdue objects to the sweep | 0.97 to 1.44 |
| A read of one overdue object had its whole shard swept at once | Only the objects that reads wait for are urgent | 0.84 to 1.13 |
| Places that were first asked for after the time competed with those that were watched before | The watched ones go first | 0.82 to 1.36 |
| The window of 1,024 objects made five round trips of the watched ones | They have a wider window | 0.73 to 1.28, with a median of 0.89 |
| | **all six** | **0.60 to 1.27, with a median of 0.83,** and once 2.85 |

The gains of the last three rows are close to the noise. [The runs](../results/expiry.md#after-the-changes-for-watchers) have the counts. The second is now usually kept on one core, but with little slack: two runs of 18 missed it. On two cores watchers heard within 0.5 s.

**Not built.** The server that holds a watch knows each object's time, and could tell the watcher by its own clock. But a renewal may just have been chosen, or a read at a slower clock may still return the value, and the watch would then have lied.
In the runs that we traced, every member had the tombstones after about 0.35 s, and the rest goes on the index and on delivery. A sweeper that heard when a quorum had stored them could pass them on with no index. That needs a new message.
