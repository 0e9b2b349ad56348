# A client that never stops adding or committing starves its own watch of a sequenced place

**Open.** Hang. `TestAnAdderWatchesTransactionsWhole` shows it, in all three clients.

A client never shows an older state of an object after a newer one. An add, a commit or a snapshot can't be asked again, so a batch waits for those that are under way on its names. Their answers are usually newer than the batch.
An ordinary place then shows those answers instead. That would tear a transaction, so here the batch is dropped and the watch starts again, with the same result. `GetPlace` goes the same way.

| the watcher's own calls on the place | its batches |
| --- | --- |
| A put or a get every 16 ms | Gaps of up to 0.9 s |
| A commit every 200 ms | Gaps of up to 0.6 s |
| Four loops of commits | At most 5 in 4 s |
| An add every 16 ms | None in 40 s |
| A commit every 16 ms, from an `Unordered` client | Gaps of up to 0.13 s |

Those are single runs, on real servers with round trips of 40 to 120 ms and a busy machine.

To hold answers back, as a first state does with puts, is not enough: a total that is older than the state must be shown first. The fix is to compare revisions, and to hold back only the answers that are newer than the batch that waits.
