package node

// Work counts the parts of a node's work that grow with the cluster. The simulator
// has no CPU to run short of, so it holds each event to a budget of these instead.
type Work struct {
	RankedSeats   uint64 // for which stand-ins were ranked
	VisitedShards uint64 // by failover, and for the input of a plan or a survey
}

// Work is the total since the start.
func (n *Node) Work() Work { return n.work }
