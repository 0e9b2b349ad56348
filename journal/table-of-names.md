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

**Left.** Each name is still in both tables.
