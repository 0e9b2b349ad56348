# The speed of backups and restores

**The problem.** A backup took up to five times as long as plain gets of its objects, and a restore four to eight times as long as plain puts. The aim was 1.5.

**Method.** Three secured servers and the command share three cores of a busy machine, with round trips of 40 to 120 ms and data in memory. The plain calls are 1,000 at once, or 12 MB. Each restore is into a new cluster.

| seconds, a figure for each run | plain gets | backup before | after | plain puts | restore before | after | `--existing overwrite` before | after |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 100,000 of 128 B | 4.6 to 5.3 | 23.7, 23.2, 23.6 | 11.0, 10.6, 11.9 | 6.2 to 6.9 | 35.3, 34.7, 35.5 | 23.7, 22.4, 27.1 | 27.2, 26.9, 27.8 | 9.4, 9.4, 11.4 |
| 5,000 places of ten such | 3.2 to 3.6 | 15.9, 16.6 | 4.9, 5.0 | 6.5 to 7.1 | 28.5, 28.7 | 13.3, 14.0 | 24.4, 25.5 | 11.4, 11.6 |
| 16,000 of 16 KB | 1.4 | 5.2 | 2.9 | 2.2 to 2.5 | 16.7 | 11.0 | 13.4 | 6.5 |
| 300 of 1 MB | 1.2 | 1.6 | **2.1** | 2.4 | 16.9 | 10.8 | 12.9 | 7.2 |

The last row's backup was slower, in one run. Its window now keeps within 12 MB, and wasn't looked into further.

| change | what it gained by itself |
| --- | --- |
| 1,000 reads under way in place of 256 | The old program with `--parallel 1000` backs the first row up in 10.4 s, in place of 23.5. |
| The next page is listed while one is read | 16.4 s with `--parallel 256`, in place of 23.5. At 1,000 it gains nothing, since pages of 1,000 names are then the limit. |
| Pages of 4,000 names, from servers that give them | 5.7 s in place of 10.7, in one run. |
| 256 snapshots at once, of which 16 may have several pages | The second row's backup. |
| 256 closed places in place of 64 | Most of the second row's restore. |
| Floors are raised in 256 shards at once, in place of 64 | About 6 s of each restore into 2,048 shards, as the last row shows. |
| No read of each name if a listing finds no object or tombstone | Not timed apart. |
| A place's page skips the runs of other places | 3,000 places in one shard: 1.9, 2.0 and 1.9 s, where plain gets take 1.9. Before, it was stopped after 60 s. The first table is from before this. |

**A snapshot searched its whole shard.** A place's names may lie anywhere, so a page with no prefix looked at every name, and a backup's work grew with the square of a shard's size.
A benchmark with many shards hid that. But names that are the same up to their first brace are sorted by their tags, so a page can seek its own and then leave the run.
An index by place would also help names such as `user/17/{tag}`, which differ before the brace, and names with no tag. Those are still searched. It would cost memory for every name, and wasn't built.

**A plain restore stays at three to four times plain puts.** It keeps what applications write meanwhile, so each write is a conditional put on a new object. That takes a prepare, a proposal and a store, and here the servers' CPU is the limit.

| way round that | why not |
| --- | --- |
| Plain puts, since the cluster was empty | It breaks that promise. `--existing overwrite` is this. |
| Plain puts with a tag just above the floor | A create's tag is the floor itself, so a lock that was made meanwhile would be overwritten. |
| The same, just under the floor | A read could return the restored value while a create that found nothing is under way. |

Small restores are mostly fixed cost: about 4 s to raise the floors of 2,048 shards.
