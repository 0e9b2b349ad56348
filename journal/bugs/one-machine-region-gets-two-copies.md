# Half the shards get two copies on one machine, though three others could hold them

**Open.** Failed calls. Found by a tester of placement. The run on real servers has not been repeated since `50514f07`.

**How it shows.** 32 of 64 shards had two copies there, in 3 of 3 runs. `status` warned, but said that no other machine could take them.

**Cause.** By reading: `placement/machine.go` ignores a machine that has all of a region's servers, as leaving no choice. But the plan also chooses between regions.

**Proposed fix.** Ignore a machine only if it runs the whole cluster.

**Test.** `TestARegionOfOneMachineGetsNoMajority` is expected to fail.
