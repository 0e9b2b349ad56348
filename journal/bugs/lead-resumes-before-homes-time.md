# With a lead, a cold start drops the time that a home used alone

**Open.** Failed calls. Found by an outside tester.

**How it shows.** The cluster clock has a lead. The other regions stop, a home serves for 50 s and stops too, and then all start. With the time confirmed everywhere, every add to the home's counter failed for the 18 s watched.

**Cause.** `latestUsed` in `clock/claim.go` counts only the default space's shards. So the clock resumes from when the other regions stopped, and the home's ballots are in the future. This was read in the code, and not proved by a patch.

**Known fix.** Count the majorities of every space. The home must also [save its time](cut-off-home-saves-no-time.md), but that alone doesn't end this.

**Test.** `TestALeadResumesFromTheTimeThatAHomeUsedAlone` in the simulator, an expected failure. Its control stops all servers together, and must pass.
