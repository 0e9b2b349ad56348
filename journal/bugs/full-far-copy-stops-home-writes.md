# A far copy's full disk makes the home refuse writes that never wait for it

**Open.** Failed calls. Found by an outside tester.

**How it shows.** Under `--survive zone`, the disk of the far region's only server fills. Every put of a new name was refused as `full` for the 45 s watched, though the home and a third region had room.

**Cause.** `lacksRoom` in `node/capacity.go` refuses if any member is full. With a trial patch there, the test no longer shows the bug. The copy also stays, as `shed` seeks a successor only in the full server's region.

**Known fix.** Treat a full far copy as a missing one: leave it out of `lacksRoom` under `--survive zone`, and move it to any region outside the home.

**Test.** `TestAFullFarCopyStopsNoWriteThatStaysAtHome` in the simulator, an expected failure. Its control fills no disk, and must pass.
