# A shard whose members were all given up serves before they find the cluster

**Open.** Lost data and wrong answers. Found by a developer, as what is left of [a tester's find](given-up-servers-serve-before-joining.md).

**How it shows.** In a scene of the simulator. `recover` has named every member of a shard. They are all started again, and meet each other before they hear another server's views. Until then they serve the old shard.
What they acknowledge goes to `lost+found/`, unless a later version has replaced it.

By reading, one such server that is live also ends the search of another that it has met.

**Cause.** A restarted server looks for the rest of the cluster only if a member of its shards is missing.

**What is left to try.** Have every restarted server make that search. A whole cluster's restart would then wait for any seed that is silent. It changes every start, and was not built.

**Test.** `TestAWholeShardThatWasGivenUpLooksForTheCluster`, which is expected to fail.
