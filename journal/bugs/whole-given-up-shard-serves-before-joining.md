# A shard whose members were all given up served before they found the cluster

**Fixed.** Lost data and wrong answers. Found by a developer, as what was left of [a tester's find](given-up-servers-serve-before-joining.md).

**How it showed.** `recover` has named every member of a shard. They are all started again, and meet each other before they hear another server's views. Until then they served the old shard.
On real servers, whose `--join` name had one live address among 200 stale ones, one run had 59 stale reads and lost 59 acknowledged puts. With 60 stale addresses it didn't show.

**Cause.** A restarted server looked for the rest of the cluster only if a member of its shards was missing.

**Fix.** Every restart searches all its seeds, and learns the views of each server of the cluster that is then listed, before it votes (`node/diskcheck.go`).
A search used to list only live servers. Now that each start waits, none may be live yet after a power cut, so it lists those that are starting or leaving too.

| other options | verdict |
| --- | --- |
| Trust any one live server | Built first, and [wrong](live-spare-ends-search-of-given-up.md): it may have been away as long |
| Skip the search if a member is already voting | That member may only have been paused. Not built |
| Ask only servers whose gossip tells of other recoveries | It would spare the links. But gossip is second-hand and may be a second late, and the links cost nothing that could be measured. Not built |

**Cost.** Sixty idle servers shared four cores, in three emulated regions, with 2,048 shards and all sixty addresses in `--join`. They were restarted one at a time, in turn with `423a2fdf` and with this fix. These are the seconds from the start of the process until it was ready.

| `--join` | `423a2fdf` | with the fix |
| --- | --- | --- |
| all answer: medians of three rounds of six | 0.67, 0.63, 0.60 | 0.68, 0.59, 0.74 |
| the slowest of those 18 | 0.70 | 0.89 |
| one more address, which accepts and never answers: two restarts | 0.68, 0.65 | 5.65, 5.70 |

By the code, a listed server that can't be reached adds 30 s. Each restart also opens links to every server, which close again when they are idle.

**What is left.** Given-up servers that reach nobody else look like one side of a cut, and [still serve](../../docs/conditions.md#after-a-majority-is-lost).

**Test.** `TestAWholeShardThatWasGivenUpLooksForTheCluster`, in the simulator, with a planted bug.
