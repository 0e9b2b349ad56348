package sim

import (
	fd "github.com/theseus-mem/theseus/internal/core/detector"
	"github.com/theseus-mem/theseus/internal/core/node"
)

// An event takes no simulated time, so a server can't fall behind here as a real one
// does. These budgets stand in for that. They are the bounds of node/review.go.

// checkEventsWork is given the node's count from before the event. A review finishes the shard at which it reaches its limit.
func (p *process) checkEventsWork(before node.Work) {
	ranked, limit := int(p.node.Status().Work().RankedSeats-before.RankedSeats), p.w.mix.Limits.RankedSeats
	if ranked >= limit+mostSeats {
		p.w.failf("%v ranks stand-ins for %d seats in one event, over its budget of %d", p.machine, ranked, limit)
	}
}

// mostSeats is in one configuration, while the number of copies changes.
const mostSeats = 7

// checkMessagesWork holds a heartbeat to a cost that doesn't grow with the cluster. A starved server has hundreds waiting.
func (p *process) checkMessagesWork(before node.Work, body any) {
	if _, heartbeat := body.(*fd.Heartbeat); heartbeat && p.node.Status().Work() != before {
		p.w.failf("%v visits %d shards for one heartbeat, over its budget of none", p.machine, p.node.Status().Work().VisitedShards-before.VisitedShards)
	}
}
