# After a cut of 15 minutes, far copies are made again at home

**Open.** Data at risk. Found by an outside tester.

**How it shows.** Under `--survive zone`, the only far server is cut off, and a server at home restarts. After 910 s, four of twelve shards had lost their far copy.

**Cause.** The restarted server doesn't know the far server's region. After 15 minutes, `lastAbroad` in `placement/home.go` takes it for one at home. This was read in the code, and not proved by a patch.

**Known fix.** Keep the members' regions with the view, as for [a newcomer](newcomer-brings-far-copy-home.md).

**Test.** `TestARestartDuringALongCutLeavesTheFarCopyAbroad` in the simulator, an expected failure. Its control has no restart, and must pass.
