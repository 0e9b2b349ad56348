# During `replicas 5`, the loss of one zone takes shards' majorities

**Open.** Failed calls. Found by an outside tester.

**How it shows.** One of three zones or regions stops while the number of copies is changing. In one run, 7 of 64 shards had no majority 30 s later.

**Cause.** `planner.grow` adds one member at a time. Four members in three zones have two in one, and need three for a majority. `shrink` passes through four too.

**Known fix.** Fill both newcomers, and go from three members to five in one joint step.

**Test.** `TestNoStepFromThreeCopiesToFiveDependsOnOneZone` checks each configuration that the plan passes through.
