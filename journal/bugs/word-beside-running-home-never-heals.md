# After `confirm-time` beside a cut-off home, the heal leaves every server in doubt

**Open.** Hang. Found by an outside tester.

**How it shows.** The cluster clock has a lead. A home with three servers of five runs on behind a cut, while the other two restart and get `confirm-time`. Over 35 s after the heal, all five still refused a time to live.

**Cause.** `Confirm` in `clock/operator.go` counts only the default space's shards, and misses the home's running majority. After the heal the home's time is the median, so it stays, and the others won't step forward without a quorum. This was read in the code, and not proved by a patch.

**Known fix.** A set clock must yield to a quorum's time, whatever the median. The operator's word must count every space's majorities.

**Test.** `TestAWordBesideACutOffHomeLeavesNoDoubtAfterTheHeal` in the simulator, an expected failure. Its control has no word from an operator, and must pass.
