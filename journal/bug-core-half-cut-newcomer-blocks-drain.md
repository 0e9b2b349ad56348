# One server that reaches only its own region blocks that region's drains

**Open.** Crash or hang. Found by the outside review.

**How it shows.** A new server that reaches only its own region blocks that region's drains.

**Cause,** with lines as of `0160ef0`. The plan fixes one destination from gossip alone (internal/core/placement/destination.go:47), and only that server may make the move (internal/core/node/mover.go:79). It waits without limit for links to a majority (internal/core/reconfig/warm.go:108).

**To try.** A server that can't join must say so in gossip, so that plans pass it over. Its own flag would be better: `waiting` costs it its other seats.  No fix has been attempted here yet.

**Test.** `TestAHalfCutNewcomerStopsNoDrain`, which is expected to fail.
