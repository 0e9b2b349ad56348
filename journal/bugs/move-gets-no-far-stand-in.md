# During a move, a far copy in a dark region gets no stand-in

**Fixed.** Failed calls. Found by an outside tester.

**How it shows.** Under `--survive region`, the far region goes dark during a slow `space move`. Every put failed for about 30 s, and most still did at 45 s.

**Cause.** `node/failover.go` and `hasFarCopy` let only servers in the space's home replace a dark far copy. A move changes the home at once, while the majority is still in the old one.

**Fix.** Failover calls a member far if it is outside the region that has the shard's majority (`farMembers`), whatever the space's home is. No stand-in may bring all the copies into the old home.

**Test.** `TestADarkFarCopyGetsAStandInDuringAMove` in the simulator failed before the fix. Its control has no move.
