# A trade between two places

**The problem.** Two players' bags are two places, and no transaction spans them. A backend that commits twice loses or copies a sword when it dies between the commits, or repeats one.
[The example](../examples/backend/doc.go) solves it on public calls alone. Figures are from three local servers on three cores of a busy machine, one run each unless noted.

## The steps

| option | verdict |
| --- | --- |
| Both bags in one place | A place is never split, so all players would share one sequencer |
| Two-phase commit, with the decision in a third place | Not built. Five commits, and both players' goods wait if the backend dies |
| A lease that returns the goods when it expires | Not built. The buyer's commit may land after it |
| **The seller holds, the buyer's bag decides, the seller settles** | Chosen. Three commits, and only the seller's goods ever wait |

Each step is a `Transact` that changes a record's outcome, and moves the difference between the two outcomes' effects. So finishing, undoing and repairing share one writer.
An undo writes a record even where there was none, which is what stops a late commit. A trade took 10 ms at the median and 20 ms at p99, with no added delay.

Records are kept for good. With a time to live, the two sides would expire at different moments, and an old backup would have none to repair by. A safe pruning needs a horizon in each bag, and a bound on a backup's length. It wasn't built.

## Restores

The escrow alone doesn't survive one. If the seller's snapshot is from before the first step and the buyer's from after the second, both have the sword.

| option | verdict |
| --- | --- |
| No decisions while a backup runs | Exact, but trading stops for minutes, and it doesn't help when one bag is put back |
| Complete each half trade | The seller may have got the sword after its own snapshot, in a trade that neither bag remembers. So a copy and a debt remain |
| **Undo each half trade, and those that depended on it** | Chosen. A bag's own records always suffice |

Our first rule for dependence was to undo later trades only while the bag lacks the good. That is wrong: a sword that arrived later covers for the missing one, and if that trade is undone too, nothing later is left to undo.
So `Repair` works back through the bag's turns, and undoes the first trade that would have failed. Spending outside of trades can't be undone, and becomes a negative count.

The price is a cascade. Ten bags with few goods did 2,015 random trades, and one was put back to its state after the first 20 attempts. The repair undid 1,215, in 17 s. With nothing to undo it took 5 s, since it reads one record at a time.
At first it read a bag's partners again for each trade that it undid, and didn't end in 90 s. It now checks each bag in full once. It has not been run on many bags.

## The top 10

Three backends submitted 500 scores a second in all, each a new record, with round trips of 4 to 12 ms.

| option | median | p99 |
| --- | --- | --- |
| One object, with `Update` | 124 ms | 3.0 s |
| **An object for each backend, merged on reading** (three runs) | 31 to 32 ms | 60 to 62 ms |

One client's updates share a write, but rival clients don't take turns. The first row ran beside other tests, and the second didn't. In 15 crowded runs, the second's p99 was 106 to 444 ms.

## Tests

- One backend stops at each of nine points, while a rival finishes or undoes, and dies at each of its own: 180 orders.
- Four bags go back to every mix of the states that four linked trades gave them, and the first repair dies part way.
- Backends that die and time out trade through a kill, a cut, a drain and a backup, which is restored into a new cluster. In 15 crowded runs, 8 restores had trades to undo.

Six bugs were put in by hand, three in the steps and three in the repair, and the first two tests caught them all. There is no Spin model.
