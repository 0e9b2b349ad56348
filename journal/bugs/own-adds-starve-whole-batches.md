# A client that never stops adding or committing starves its own watch of a sequenced place

**Fixed.** Hang. `TestAnAdderWatchesTransactionsWhole` showed it, in all three clients.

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

## The fix

| option | verdict |
| --- | --- |
| Hold every answer back, as a first state does with puts | A total that is older than the batch must be shown first |
| Keep an overtaken batch, and add the next to it | Needed, as it saves a subscription. Not enough: an answer beats its own batch, so a busy client is always ahead |
| Hold *requests* back until the batch is shown | Safe without comparing anything, but everybody else would see the writes in bursts |
| Have the server send the batch before the answer | A routing client has them on two connections |
| **Keep the batch, and hold back only what is newer** | Built. [The rule](../../docs/protocol.md#never-going-backward) also covers gets, `GetMany` and the client's other watches, which could starve it alike |

We first meant to send each batch's revision. The highest version in a batch of changes is as good. A state's is not, since it tells of no deletions: a total above it may be of a counter that has been deleted since.
So a state holds nothing back, and is overtaken once at most before a change makes it exact.

The price is paid by a client that writes in every frame: its answers can come a batch's period and a round trip late. Its writes are sent, and seen by others, as before.

An `Unordered` client's answers wait too, since [its commits now reach the record](unordered-commit-watch-goes-backward.md). `TestACommitterWatchesTransactionsWhole` covers both kinds.
