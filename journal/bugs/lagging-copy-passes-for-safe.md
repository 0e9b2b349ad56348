# `status` called the data safe while a region lacked most of it

**Fixed.** A wrong report, and then lost data. Found by a tester of overloads.

**How it showed.** One region's links carried less than was written, and its servers had 120 of 385 MB. `status` said "The data is safe". A server then died in each of the other regions, 6 s apart, and about 6,500 of 50,000 objects were gone after `recover`.

**Cause.** A full link drops the last copy's values, and only the slow rotation of comparisons looked for them. A stand-in is installed once both survivors are filled, so the first death stayed uncovered for as long as a whole copy took. `status` knew only who had a vote.

**Fix.** Heartbeats count the values that their sender has tried to send. A server that has missed many compares its copies at once, and reports those that are still behind a second later (`node/lag.go`). They count as missing in `status`, `theseus_shards_degraded`, `theseus_shards_exposed` and so in the alert.
[The design](../late-copies.md#a-lagging-copy) has the options.

**What it doesn't do.** Writers are not slowed. So the same two deaths still cost the data, after `status` has said that those shards can't lose another server. That is [still open](writers-outrun-lagging-copy.md).

**Cost.** A look-up at each end for each message with a value, which took 21 to 24 ns in a benchmark of that step alone. Whole calls were not timed. A server of an earlier release neither counts nor reports.

**Tests.** `TestALaggingCopyCountsAsMissingUntilItHasCaughtUp`, `TestACopyThatGetsItsWritesNeverCountsAsLagging`, `TestAFlowShowsEachLossOnce`.
