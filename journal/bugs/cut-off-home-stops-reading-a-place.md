# A cut-off home can't read a place once one of its objects expires

**Open.** Failed calls. Found by an outside tester.

**How it shows.** Under `--survive region --transactions`, a write of 900 KB reaches a place as its home is cut off. Once another object there had expired, every read of the place failed at every server of the home.

**Cause.** Commits stay in the proposal until two regions hold them, so it fills. A read must first commit the deletion of the overdue object, and that waits for room in `update/steps.go`. With a trial patch there, the test no longer shows the bug.

**Known fix.** Nothing that a read needs may wait for a second region. Exempt expiries, and a snapshot's `advance`, from the room and its queue.

**Test.** `TestACutOffHomeReadsAPlaceInWhichAnObjectExpires` in the simulator, an expected failure. Its control has a small write, and must pass.
