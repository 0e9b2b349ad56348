package server

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// shardMapper keeps the latest shard map, and what it was made from.
type shardMapper struct {
	mu      sync.Mutex
	latest  *api.ShardMap
	servers map[quorum.ServerID]api.Member
	views   uint64 // the node's ViewsEntered
}

// ShardMap implements api.Backend.
func (s *Server) ShardMap() *api.ShardMap {
	m := &s.shardMapper
	m.mu.Lock()
	defer m.mu.Unlock()
	// A server that is leaving is still the best way to the shards that it hasn't handed over.
	servers := map[quorum.ServerID]api.Member{}
	for _, member := range s.mesh.Members() {
		if member.Region == s.cfg.Region && (member.State == placement.Live || member.State == placement.Leaving) {
			servers[member.ID] = publicMember(member)
		}
	}
	var views []quorum.View
	s.event(func() {
		if m.latest != nil && m.views == s.node.ViewsEntered() && maps.Equal(m.servers, servers) {
			return
		}
		m.views, m.servers = s.node.ViewsEntered(), servers
		views = make([]quorum.View, s.node.Shards())
		for i := range views {
			views[i] = s.node.View(quorum.Shard(i))
		}
	})
	if len(views) > 0 {
		m.latest = mapShards(views, servers)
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
