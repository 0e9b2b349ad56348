# Deleting a prefix, and putting one back

**The problem.** A game's operator must clear a room, or undo what happened to one player. That took a shell loop over `list`, which missed logs, and a restore never deleted:
`--existing overwrite` refused any place with an object that the backup lacked.

**`delete --prefix`** lists, and then deletes, as a client.

| option | verdict |
| --- | --- |
| A range delete in the servers | Not built. It needs a new protocol, and a rule for every watch, backup and recovery. |
| Close each place, as a restore does | A place of any size would go at one moment. But the token would need the mark's name under `lost+found/`, and an interrupted delete of one player would shut everybody out of the room. |
| Transactions of 128 names, and plain deletes elsewhere | **Chosen.** A token for the prefix is enough, and to run it again finishes it. |

The whole listing comes first, so that a dry run prints what the command would act on, and a refused listing changes nothing.

**`restore --prefix P --existing replace`** is an overwrite whose closed place also deletes what the backup lacks. So no reader sees a place with the old sword and the new gold.
A place that the backup lacks altogether is closed and emptied in the same way. Other names are deleted after the last write.

- To delete the prefix and then restore it would have needed no new code. But readers would see an empty bag, and an application could start a new player in the gap.
- The mark says that it replaces. `--existing keep` may finish an overwrite, but not this, or its wider prefix would widen the deletes.
- The part under the prefix is copied to a temporary backup. A restore reads its backup up to three times, and one player may be a millionth of it.
- The dry run first compared only names, and so called every object overwritten. It now reads them, and leaves out those that are the same.
- A prefix under which the backup has nothing is refused, since a slip of the finger would then only delete. So is one that is wider than the backup's own.

**Times.** Single runs on a busy machine: three secured servers that share three cores, with round trips of 40 to 120 ms.

| | seconds |
| --- | --- |
| delete a player's 20 objects and a log | 0.3 |
| delete 20,000 plain objects; 500 places of 10; one place of 2,000 | 4.7; 1.0; 1.6 |
| replace that player, in a space of 16 shards; 500 places of 10 | 3.9; 5.7 |
| replace that player with no `--space`, so in 2,048 more shards | 10.5 |

Nearly all of a small restore is the raising of each shard's floor for versions.

**Left.** Nothing checks that a transaction never crossed the prefix.
