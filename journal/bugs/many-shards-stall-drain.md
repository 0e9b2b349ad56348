# With 65,536 shards, a server that holds 2 MB misses its notice

**Open.** Failed calls, and shards that can't survive a death. Found by a tester of overloads.

**How it showed.** Six servers of 0.4 cores had 65,536 shards and a light load, and one was drained. In three runs of three it was killed at the end of its notice, and 10 s later 14,000 shards or more still had it as a member. With 16,384 shards the drain took 11 s, and with 2,048 it took 4 s.

**Cause.** Each tick walks every held shard several times, which was 40 to 45% of the CPU. Plans and shard maps are also made whole after each change. Little is left for handovers.

**No fix has been tried.** Each periodic part would need a list of the shards that have something due. [The judge of a late drain](../late-copies.md) adds one more walk at the leaver.

**Test.** `TestTicksVisitOnlyShardsThatHaveSomethingDue`, which is expected to fail. It shows the walks, and not the missed notice.
