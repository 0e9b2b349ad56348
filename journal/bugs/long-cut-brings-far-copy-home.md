# After a cut of 15 minutes, far copies are made again at home

**Fixed.** Data at risk. Found by an outside tester.

**How it shows.** Under `--survive zone`, the only far server is cut off, and a server at home restarts. After 910 s, four of twelve shards had lost their far copy.

**Cause.** The restarted server doesn't know the far server's region. After 15 minutes, `lastAbroad` in `placement/home.go` takes it for one at home.

**Fix.** As for [a newcomer](newcomer-brings-far-copy-home.md): regions are saved, and an unknown one is never taken for the home, however long it has been dark.

**Test.** `TestARestartDuringALongCutLeavesTheFarCopyAbroad` in the simulator failed before the fix. Its control has no restart.
