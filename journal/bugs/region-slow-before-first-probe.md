# A region that became slow in a cluster's first two seconds was taken for a distant one

**Fixed.** Failed calls. Found by a developer, for whom `TestClientsLeaveASlowRegionAndReturn` failed about one run in four.

**Cause.** Lateness is measured from the quickest probe. An idle server probes every 2 s, and only live servers, so the first probe could come after the fault. Its clients then never left.
With the fault 300 ms after the start, one cluster of eight missed it, and none of eight with an early form of the fix.

**Fix.** A server that has more targets than it last probed begins its next round as a busy one would. We first did so only when the server itself became live, but its peers may not be so yet.

**Limit.** Links that are slow from a cluster's first moment can't be told from long ones.

**Test.** `TestSickRegionIsFoundInAClusterThatHasJustStarted`.
