# The simulator asked a server that had not yet joined for a shard's view

**Fixed.** Failed calls. Found by a soak of the simulator.

**How it showed.** In seed 1300036228 at `5e4d4095`, the simulator's own `lostOpenProposal` panicked.

**Cause.** It looks for a shard's members among all running servers, and one of those had only just started, and knew of no shards.

**Fix.** Such a server is no member. The system is unchanged.

**Test.** `TestLookingForALostProposalPassesOverAServerThatIsJoining`.
