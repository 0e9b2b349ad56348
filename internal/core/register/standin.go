package register

import (
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// maxSentAhead bounds the names that one copy remembers. Reads of any others take their second round trip.
const maxSentAhead = 4096

// sendAhead sends a read's value with its query, if that goes to a distant stand-in. The stand-in probably lacks
// the value, and to write it back after the answer would take a second round trip. This is done once for each name, since later
// writes reach the stand-in as they do any member. Its backfill skips what it has been sent. See journal/feeling-a-death.md.
func (r *Replica) sendAhead(op *operation, id quorum.ServerID) {
	if op.write != nil || !r.view.Newest().IsStandIn(id) || r.host.Peer(id).RTT < timing.Near {
		return
	}
	o := op.object
	if _, sent := r.sentAhead[o.name]; sent || len(r.sentAhead) >= maxSentAhead || !o.peer(id).has.Less(o.latest) {
		return
	}
	if o.damaged || r.Withholds(o.name) || r.isTentative(o.name, o.latest) { // a read would not write these back unasked
		return
	}
	if r.sentAhead == nil {
		r.sentAhead = map[string]struct{}{}
	}
	r.sentAhead[o.name] = struct{}{}
	r.push(o, o.peer(id), WantHolds)
}
