package native

import (
	"sync"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/auth"
	pb "github.com/theseus-mem/theseus/internal/wire/clientpb"
)

// currentMap returns the shard map that steer last fetched. It is nil before the
// cluster has started.
func (d *Frontend) currentMap() *api.ShardMap {
	if m := d.shardMap.Load(); m != nil {
		return m
	}
	return d.backend.ShardMap() // steer fetches none while there are no clients
}

// remap acts on a new shard map, for a client that routes or that follows its place.
func (s *session) remap(m *api.ShardMap) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.advice == nil || m == nil || m == s.shardMap {
		return
	}
	old := s.shardMap
	s.shardMap = m
	s.sendRoutes(old)
	if s.follower.crowd != nil && s.locate() {
		s.sendAdvice(false)
	}
}

// sendRoutes tells a client that routes how the session's map differs from old.
func (s *session) sendRoutes(old *api.ShardMap) {
	if !s.routes || s.shardMap == nil {
		return
	}
	if delta := s.frontend.deltas.between(old, s.shardMap, s.pass); len(delta.Routes)+len(delta.Spaces) > 0 {
		s.out.send(&pb.Response{ShardMap: delta})
	}
}

// mapDeltas keeps the routes that lead from each earlier map to the latest, since all the clients need the same ones.
type mapDeltas struct {
	mu     sync.Mutex
	to     *api.ShardMap
	routes map[*api.ShardMap][]*pb.Route
}

// between lists the shards whose holder in m is not the one in old, which may be nil.
// It names only those new spaces that pass reaches.
//
// It never withdraws a route. A server that is cut off believes that all the others
// are dead, and must not talk its clients out of using them.
func (c *mapDeltas) between(old, m *api.ShardMap, pass *auth.Pass) *pb.ShardMap {
	delta := &pb.ShardMap{Shards: uint32(m.Spaces.Named("").Shards), Places: true}
	for _, sp := range m.Spaces.All()[1:] {
		if (old == nil || old.Spaces.Named(sp.Name) == nil) && pass.Reaches(sp.Name) {
			delta.Spaces = append(delta.Spaces, &pb.Space{Name: sp.Name, First: uint32(sp.First), Shards: uint32(sp.Shards)})
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.to != m {
		c.to, c.routes = m, map[*api.ShardMap][]*pb.Route{}
	}
	if _, known := c.routes[old]; !known {
		c.routes[old] = changedRoutes(old, m)
	}
	delta.Routes = c.routes[old]
	return delta
}

func changedRoutes(old, m *api.ShardMap) (changed []*pb.Route) {
	routes := map[*api.Member]*pb.Route{}
	for shard := range m.Holders {
		holder := m.Route(shard)
		if holder == nil || old != nil && sameMember(holder, old.Route(shard)) {
			continue
		}
		if routes[holder] == nil {
			routes[holder] = &pb.Route{Server: wireServer(*holder)}
			changed = append(changed, routes[holder])
		}
		routes[holder].Shards = append(routes[holder].Shards, uint32(shard))
	}
	return changed
}

func sameMember(a, b *api.Member) bool { return a == b || a != nil && b != nil && *a == *b }
