# After a full stop, doubt about the time stops updates in shards that have their majority

**Open.** Failed calls. Found by a tester of the fixes.

**How it showed.** Nine servers stopped, and the three that held an object came back with right clocks. Adds to it were refused, and so were reads of objects with a time to live.
The same happened when all of three servers came back with clocks 1.5 s apart. Plain calls worked, and no answer was wrong.

**Cause.** It is [the cost](clocks.md#what-it-costs) of confirming the time, which needs clocks that agree and are a majority of most shards.

**Why it stays.** To those three servers, the first case looks just like [a fast pair that starts first](bug-clock-fast-pair-takes-cluster.md), which lost data. In the second, at least two clocks are wrong,
so the middle one may be too. A command by which an operator confirms the time would end both safely. It is not built.

**Test.** `TestAShardThatIsWholeTakesUpdatesWhileMostAreDown` and `TestAColdStartWithScatteredClocksTakesUpdates`, both expected to fail.
