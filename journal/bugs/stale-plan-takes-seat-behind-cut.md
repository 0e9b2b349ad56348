# A cut-off server began to take seats, by a plan that was a moment old

**Fixed.** It wasted a copy, and bore on no answer. Found as `TestACutOffRegionMovesNothingWithFiveCopies` failing: one server of the cut-off region reached "warming".

**Tracing it.** We first guessed at stale gossip as the cut healed. A build that printed each move with its server's view of the others showed otherwise. In every such move, the last listed server of the far region had been given up 0 to 48 ms before.

**Cause.** Gossip gives far servers up one by one. While one far member is still listed, a shard of five seems to have a majority, and the plan replaces the rest. The mover holds such a move back if the region has listed servers and none answers a probe.
But plans are made off the loop. If the last server went meanwhile, the plan saw a region with a server, and the mover saw one with none to probe. So neither held back.

**Fix.** The mover doesn't replace an absent server if its region has lost another since the plan's snapshot. That loss has already asked for the next plan.

We also weighed holding back for as long as the failure detector leaves a dark region alone. That would cover the heal, below, but would delay the repair of a region that had really died by up to a minute.

**Rates.** With three clusters on two cores, frozen at random for 20 to 300 ms:

| | failed | with no stand-in anywhere |
| --- | --- | --- |
| before | 7 of 26 | at least 3 |
| after | 5 of 24 | 0 |

The rest had median calls of over 200 ms, and servers that were silent for long enough to be stood in for, as they should be. One cluster on those cores passed 10 of 10 before the fix.

**Not fixed.** If a cut heals before the far side has been given up whole, a server that never left the list answers while its neighbours are still absent. One run showed two moves begun so.

**Test.** `TestACutOffServerTakesNoSeatByAPlanFromBeforeTheLastFarServerWent`, which catches the planted bug.
