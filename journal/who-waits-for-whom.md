# Who waits for whom in a client

**The problem.** Calls, batches and barriers had gained their waits one at a time, and nothing said that they couldn't form a cycle. [One did](bugs/frames-of-getmany-freeze-watch.md), in plain use.

## The rules

[waits.go](../client/waits.go) lists the waits. Calls wait only for earlier calls, and readers only for calls, so every cycle goes through an answer that a barrier holds. Two waits were removed, and the last exception became a rule.

- A batch no longer waits for a whole `GetMany`, but only until each answer on its names has come, if that is no older.
- No reader waits for a call behind a transaction that has yet to be sent. That call will ask again anyway.
- A barrier is lifted if it waits for an older answer whose call joined no sooner than one that it holds. The old exception, for a `GetMany` on both sides, is the case in which the two are one call.

## Wrong guess: that the cycle was all

The scene has 30 frames a second for 20 s, each with a `GetMany` of two names and a put of one. The machine was crowded, and these are single runs.

| | longest silence, Go | TypeScript | median call |
| --- | --- | --- | --- |
| before | 19.9 s | 19.8 s | 2.1 s |
| no cycles | 2.3 s; 2.6 s | 1.2 s; 3.8 s | 160 to 194 ms |
| and a pause | 0.8 s; 0.3 s | 0.4 s; 0.4 s | 111 to 151 ms |

With no cycles, no barrier's timer rang, but 98 of 181 batches were overtaken. One name of a `GetMany` is read at once, and the other a put later. Those spans overlap, so most batches fall within one.

So a watch that has been overtaken twice in a row, beside a `GetMany`, takes a turn in the order of its place's calls, as a `SnapshotPlace` does to catch up. The calls under way drain, and the next batch has them all. The pause lasts a second at most.

| not chosen, and not built unless it says so | |
| --- | --- |
| a batch ignores every `GetMany` | The tester's trial. It ends the freeze, but a `GetMany` can then show an older state than the watch has |
| a `GetMany` never waits for a barrier | One is always under way, so every batch is overtaken |
| give the `GetMany` the batch's value | The best for the watch, but a batch doesn't say when its objects expire |
| read the older name again | Out of turn, that overtakes the next `GetMany`. In turn, it waits for that one, which waits for this |
| share answers among the calls of `GetMany` before they return | It only shortens the spans, and does nothing if they are just shorter than a frame |
| search a graph of the waits | Every wait would have to be registered, in two languages. The order of joining gives the same answer, but for some needless lifts |

**Not covered.** Two watches of one place have a barrier each, and a first state holds writes back. A cycle through those still ends only by their timers.
