# A shard whose members were all given up serves before they find the cluster

**Open.** Lost data and wrong answers. Found by a developer, as what is left of [a tester's find](given-up-servers-serve-before-joining.md).

**How it shows.** In a scene of the simulator. `recover` has named every member of a shard. They are all started again, and meet each other before they hear another server's views. Until then they serve the old shard.
What they acknowledge goes to `lost+found/`, unless a later version has replaced it.
On real servers, whose `--join` name had one live address among 200 stale ones, one run had 59 stale reads and lost 59 acknowledged puts. With 60 stale addresses it didn't show.

**Cause.** A restarted server looks for the rest of the cluster only if a member of its shards is missing.

**Built, and not shipped.** [A patch of `bb305c39`](../every-restart-searches.patch) has every restarted server make that search. With it, one run of that scene lost nothing.
It trusts any live server, which [turned out to be wrong](live-spare-ends-search-of-given-up.md). Joined to that fix, every plain restart would wait for each silent seed, and for the views of every server.
It changes every start, no tester had read it, and only one run of CI was left. **A fix is left to try:** join the two, and test rolling restarts of a large fleet.

**Test.** `TestAWholeShardThatWasGivenUpLooksForTheCluster`, which is expected to fail.
