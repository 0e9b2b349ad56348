# A cut-off home never saves its clock, so its updates fail after a restart

**Open.** Failed calls. Found by an outside tester.

**How it shows.** A home serves for a minute while cut off, and then restarts. All clocks are right. Adds to objects that were written during the cut failed for the 30 s watched.

**Cause.** The home restarts from when the cut began, with its own ballots in the future. `ToSave` in `clock/saved.go` saves nothing unless it hears a majority of some shard of the default space. With a trial patch there, the test no longer shows the bug.

**Known fix.** Save every time that may date anything, in any space.

**Test.** `TestACutOffHomeAddsAfterItRestarts` in the simulator, an expected failure. Its control begins the cut only at the restart, and must pass.
