package server

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// shardMapper keeps the latest shard map, and what it was made from.
type shardMapper struct {
	mu      sync.Mutex
	latest  *api.ShardMap
	servers map[quorum.ServerID]api.Member
	abroad  map[quorum.ServerID]bool
	views   uint64 // the node's ViewsEntered
}

// ShardMap implements api.Backend.
func (s *Server) ShardMap() *api.ShardMap {
	m := &s.shardMapper
	m.mu.Lock()
	defer m.mu.Unlock()
	// A server that is leaving is still the best way to the shards that it hasn't handed over.
	servers, abroad := map[quorum.ServerID]api.Member{}, map[quorum.ServerID]bool{}
	running := s.mesh.Members()
	avoided := avoidedByClients(running)
	for _, member := range running {
		if member.Region != s.cfg.Region {
			abroad[member.ID] = true
		} else if member.State.Up() && !avoided.Has(member.ID) {
			servers[member.ID] = publicMember(member)
		}
	}
	coordinators := func() []quorum.View { return nil }
	var spaces *space.Table
	s.event(func() {
		if spaces = s.node.Status().Spaces(); m.latest != nil && m.latest.Spaces == spaces && m.views == s.node.Status().ViewsEntered() && maps.Equal(m.servers, servers) && maps.Equal(m.abroad, abroad) {
			return
		}
		m.views, m.servers, m.abroad = s.node.Status().ViewsEntered(), servers, abroad
		coordinators = s.node.Status().Coordinators()
	})
	if views := coordinators(); len(views) > 0 {
		m.latest = mapShards(views, servers)
		m.latest.Spaces = spaces
		if self, listed := servers[s.store.ID()]; listed {
			m.latest.Relays = relays(views, abroad, &self)
		}
	}
	return m.latest
}

func mapShards(views []quorum.View, servers map[quorum.ServerID]api.Member) *api.ShardMap {
	shared := make(map[quorum.ServerID]*api.Member, len(servers))
	for id, member := range servers {
		shared[id] = &member
	}
	m := &api.ShardMap{Holders: make([][]*api.Member, len(views))}
	for i, view := range views {
		// The old configuration serves until a handover ends, so clients move once.
		if m.Holders[i] = holders(view.Current, shared); len(m.Holders[i]) == 0 {
			m.Holders[i] = holders(view.Next, shared)
		}
	}
	return m
}

// relays goes by the configurations, and not by who seems alive, so a server that is cut off draws no client to itself.
func relays(views []quorum.View, abroad map[quorum.ServerID]bool, self *api.Member) []*api.Member {
	mayBeHere := func(id quorum.ServerID) bool { return !abroad[id] }
	relays := make([]*api.Member, len(views))
	for i, view := range views {
		if len(view.Current.Members) > 0 && !slices.ContainsFunc(view.Current.Members, mayBeHere) && !slices.ContainsFunc(view.Next.Members, mayBeHere) {
			relays[i] = self
		}
	}
	return relays
}

// holders lists the members of c that are among servers. Stand-ins are listed only
// if there is no complete copy, because they must fetch each value that they read.
func holders(c quorum.Config, servers map[quorum.ServerID]*api.Member) []*api.Member {
	var complete, standIns []*api.Member
	for _, id := range c.Members {
		switch member := servers[id]; {
		case member == nil:
		case c.IsStandIn(id):
			standIns = append(standIns, member)
		default:
			complete = append(complete, member)
		}
	}
	if len(complete) == 0 {
		complete = standIns
	}
	slices.SortFunc(complete, func(a, b *api.Member) int { return cmp.Compare(a.ID, b.ID) })
	return complete
}
