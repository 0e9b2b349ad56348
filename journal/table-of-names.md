# The table of names

**The problem.** A million small objects took a server 810 MB, or 670 bytes a name. 418 MB of that were in its two tables of names, one in the store and one in the register.
They were Go maps by a name's hash, [which hid them from the collector](collector.md). But a map that has just doubled is half empty, and each empty slot has room for a whole row.

**What we chose.** A table of our own with linear probing. Its rows lie end to end, behind slots of eight bytes, so the room that probing needs costs little. A name's collisions need no second map any more.
No library's map keeps its keys' text out of the collector's sight, or may change during a walk as the store's checkpoints need.

| | Go's maps | rows end to end |
| --- | --- | --- |
| resident with a million names, in one run each | 810 MB | 562 MB |
| µs a call at 10,000 a second, in turn | 121, 118, 123 | 114, 110, 114 |
| a lookup that misses the caches, in one run | 902 ns | 606 ns |

The first two rows are of this change alone on `423a2fdf`, and the third is from `f371c098`, where it was first written. It showed no gain in p99 by itself.
Growing the rows by a quarter made 530 MB of garbage in 12 s of a copy, and growing them by half makes 400.

## The default budget

Five copies of 200 million objects on 600 servers are 1.67 million names a server, and 1.95 million on the fullest. 384 MB held 1.27 million. The default is now 704 MB, of which that server uses 83% with names of 20 bytes: under the 90% at which it is given no shards for balance.
Three servers with 1.95 million names each peaked at 961 MB, just after they had been written. 222,000 names of 1 KB filled the budget at 1,353 MB. Each is one run. A larger default would leave little of a server's 2 GB.

| live bytes for a name of 20, by `BenchmarkMemoryForAName`, in shards of about | 1,000 | 10,000 | 100,000 |
| --- | --- | --- | --- |
| rows in one array that grows by half | 291 | 294 | 291 |
| [rows in blocks of 256](names-in-blocks.patch) | 270 | 284 | 257 |

So the aim of 300 is met for live bytes, and missed for resident ones: the collector's headroom makes 410 of them, and the whole process had 490 for each name.
The blocks save 4 to 12%, but put one more load into each lookup (510 to 566 ns against 516 to 517, in three runs each), and give the collector more objects. They were left out.
Less headroom would mean more collections, which [set the p99](collector.md).

**Left.** Each name is still in both tables.
