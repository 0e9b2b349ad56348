package node

// Work counts the parts of a node's work that grow with the cluster. The simulator
// has no CPU to run short of, so it holds each event to a budget of these instead.
type Work struct {
	RankedSeats   uint64 // for which stand-ins were ranked
	VisitedShards uint64 // in walks through the held shards, or through every view
}

// Work is the total since the start.
func (n *Status) Work() Work { return Work{n.failover.ranked, n.shards.visits} }
