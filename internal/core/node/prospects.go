package node

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/plant"
)

// prospects are the seats that silent servers may yet be given. A proposal that one member has accepted can
// be chosen after its newcomer has died, so no other server can be spared until it has been decided.
//
// Only that member knows of the proposal. But it watches the newcomer, and its heartbeats accuse a
// server with which no known view has it share a shard. They do the same while news of the decision is on its way.
type prospects struct {
	silent    quorum.Set
	newcomers map[quorum.ServerID]quorum.Set // the silent ones, by the peer that accuses them
}

func (n *Status) prospects() prospects {
	h, now := n.heartbeats, n.Now()
	p := prospects{newcomers: map[quorum.ServerID]quorum.Set{}}
	for _, id := range h.silent {
		p.silent.Add(id)
	}
	fellows := map[quorum.ServerID]quorum.Set{}
	for _, peer := range h.Watched() {
		for _, id := range h.AccusedBy(peer, now) {
			if id == n.id || h.Responsive(id, now) {
				continue
			}
			if _, listed := fellows[id]; !listed {
				fellows[id] = n.fellowsOf(id)
			}
			if !fellows[id].Has(peer) && plant.Bug != "a proposal that only another member accepted is ignored" {
				p.silent.Add(id)
				p.newcomers[peer] = append(p.newcomers[peer], id)
			}
		}
	}
	return p
}

// fellowsOf lists the members of the shards in which id has a seat.
func (n *Status) fellowsOf(id quorum.ServerID) (fellows quorum.Set) {
	for _, view := range n.shards.views {
		if view.Has(id) {
			for _, member := range view.Members() {
				fellows.Add(member)
			}
		}
	}
	return fellows
}

// views lists the shard's view, and each joint view that may seat a silent newcomer in it.
func (p prospects) views(s seating) []quorum.View {
	view := s.View
	views := []quorum.View{view}
	if len(p.silent) == 0 || view.Joint() {
		return views
	}
	isNewcomer := func(id quorum.ServerID) bool { return p.silent.Has(id) && !view.Has(id) }
	if s.doubts != nil && slices.ContainsFunc(s.accepted.Next.Members, isNewcomer) {
		views = append(views, s.accepted)
	}
	for _, member := range view.Current.Members {
		for _, id := range p.newcomers[member] {
			for seat := range view.Current.Members {
				next := quorum.Config{Number: view.Current.Number + 1, Members: slices.Clone(view.Current.Members)}
				next.Members[seat] = id
				views = append(views, quorum.View{Current: view.Current, Next: next})
			}
		}
	}
	return views
}
