# Once a region has been retired, a dead server's replacement stays empty for a minute

**Open.** Broken promise. Found by an outside tester.

**How it shows.** A cluster is made with four regions, and one is drained. Another region's only server dies, and its replacement starts 15 s later. Filling it takes 63 s, against 4 s in a cluster made with three regions.

**Cause.** The replacement never saw the dead server, and so doesn't know its region. `planner.replace` assumes a dark one if fewer regions are up than at `init`. That number is never lowered.

**Known fix.** Gossip each absent member's region, and guess nothing from a count. Capping the count at the number of copies mends only the step from four regions to three.

**Test.** `TestAReplacementIsFilledSoonAfterARegionWasRetired` shows the plan holding the moves back.
