# A sick far copy that is alone in its region is never replaced

**Open.** Failed calls. Found by an outside tester.

**How it shows.** Under `--survive region`, the far region's only server takes 6 s for a sync. It was reported sick but kept its seat, though a third region was healthy. Every put ended as unknown for the 70 s watched.

**Cause.** `placement/sick.go` evicts nobody from a region in which most are sick, and seeks a successor only there. That assumes that calls go around a sick member, which these writes can't. This was read in the code, and not proved by a patch.

**Known fix.** When every write waits for one member, and it confirms none, give its seat to a healthy server anywhere outside the home.

**Test.** `TestALoneFarCopyWithASlowDiskIsReplaced` in the simulator, an expected failure. Its control gives the slow server a healthy neighbour, and must pass.
