# With a lead, a cold start dropped the time that a home used alone

**Fixed.** Failed calls. Found by an outside tester.

**How it showed.** The cluster clock had a lead. The other regions stopped, a home served for 50 s and stopped too, and then all started. With the time confirmed everywhere, every add to the home's counter failed for the 18 s watched.

**Cause.** `latestUsed` counted only the default space's shards. So the clock resumed from when the other regions stopped, and the home's ballots were in the future. Nor had the home [saved its time](cut-off-home-saves-no-time.md).

**Fix.** The election hears the members of [every space](word-beside-running-home-never-heals.md), and resumes from the latest time that the majority of any shard reached.

**Test.** `TestALeadResumesFromTheTimeThatAHomeUsedAlone` in the simulator.
