# During `replicas 5`, the loss of one zone takes shards' majorities

**Fixed.** Failed calls. Found by an outside tester.

**How it shows.** One of three zones or regions stops while the number of copies is changing. In one run, 7 of 64 shards had no majority 30 s later.

**Cause.** `planner.grow` adds one member at a time. Four members in three zones have two in one, and need three for a majority. `shrink` passes through four too.

**Fix.** No shard has four members on the way. Five become three in one removal. Three become five in one handover, with a pair of newcomers (`reconfig/pair.go`): the first copies the shard and consents, and then invites the second, which joins as an empty stand-in and copies afterwards.

| option | why not |
| --- | --- |
| Both newcomers copy first | Each copies only a few shards at once, in an order of its own, so they would hold their places waiting for each other. |
| A fourth member without a vote | It changes every quorum. |
| Go on to the fifth at once | It shortens the exposure, and doesn't end it. |

Joint views never needed the change to be of one member, and vote logs already allowed for a majority that grows from two to three.

**Cost.** A cluster that wants five copies and has four servers keeps three, where it used to make a fourth. If the second newcomer dies or refuses, the first one's copy is wasted. While the two have no link, their shard stays at three.

**Test.** `TestNoStepFromThreeCopiesToFiveDependsOnOneZone`, and in the simulator `TestAChangeOfCopiesNeverDependsOnOneRegion` and `TestAChangeOfCopiesSurvivesTheDeathOfEitherNewcomer`, with four planted bugs. Random seeds change the number too. No Spin model has the pair.
