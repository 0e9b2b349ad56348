package rescue

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// Predecessors lists the former members that may have writes which the shard's survivors lack. Those are the servers that
// its stand-ins have replaced. Without a home, a complete survivor has been sent all that they were, so there are none beside it.
func (s *Shard) Predecessors(survives func(quorum.ServerID) bool) (ids quorum.Set) {
	view := s.shard.View()
	complete := func(id quorum.ServerID) bool { return survives(id) && !view.Newest().IsStandIn(id) }
	if s.host.Space().Survive == space.Spread && slices.ContainsFunc(view.Newest().Members, complete) {
		return nil
	}
	return view.Predecessors()
}

// AbsentOwner returns one of the stopped shards' Predecessors that is neither running nor lost, or zero.
func (r *Recovery) AbsentOwner(lost quorum.Set) quorum.ServerID {
	for _, s := range r.stoppedShards(lost) {
		isLost := r.lostTo(s, lost)
		for _, id := range s.Predecessors(func(id quorum.ServerID) bool { return !isLost(id) }) {
			if r.fleet.Gone(id) && !lost.Has(id) {
				return id
			}
		}
	}
	return 0
}
