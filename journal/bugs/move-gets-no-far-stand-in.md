# During a move, a far copy in a dark region gets no stand-in

**Open.** Failed calls. Found by an outside tester.

**How it shows.** Under `--survive region`, the far region goes dark during a slow `space move`. Every put failed for about 30 s, and most still did at 45 s.

**Cause.** `node/failover.go` and `hasFarCopy` let only servers in the space's home replace a dark far copy. A move changes the home at once, while the majority is still in the old one. With a trial patch there, the test no longer shows the bug.

**Known fix.** Judge a shard's home by where its majority is, as `homeOf` does. `atHome` and `cannotWaitFor` need the same change.

**Test.** `TestADarkFarCopyGetsAStandInDuringAMove` in the simulator, an expected failure. Its control has no move, and must pass.
