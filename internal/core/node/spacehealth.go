package node

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// SpaceHealth counts the shards of one space that are in each kind of trouble.
type SpaceHealth struct {
	space.Space
	Lost, Moving int
	// The rest is for a space with a home.
	HomeDark  bool // no server there is up
	Away      int  // with a quorum, but not at home, so that every call crosses regions
	NoFarCopy int  // with a quorum, but with no complete copy up outside the home
}

// noteSpaces fills in h.Spaces, but for what count adds.
func (h *Health) noteSpaces(c placement.Cluster) {
	lit := map[string]bool{}
	for _, s := range c.Servers {
		lit[s.Region] = lit[s.Region] || s.State.Up() && !h.Unreachable.Has(s.ID)
	}
	for _, s := range c.Spaces {
		h.Spaces = append(h.Spaces, SpaceHealth{Space: s, HomeDark: s.Home != "" && !lit[s.Home]})
	}
}

func (h *SpaceHealth) count(s *shard, moving bool, up func(quorum.ServerID) bool) {
	if moving {
		h.Moving++
	}
	view := s.View()
	if !view.Quorum(up) {
		h.Lost++
		return
	}
	if h.Home == "" {
		return
	}
	if !view.Quorum(func(id quorum.ServerID) bool { return up(id) && s.atHome(id) }) {
		h.Away++
	}
	if !slices.ContainsFunc(view.Current.Members, func(id quorum.ServerID) bool { return up(id) && !s.atHome(id) && !view.Current.IsStandIn(id) }) {
		h.NoFarCopy++
	}
}

// atHome reports whether the shard has a home, and a server is in it.
func (s *shard) atHome(id quorum.ServerID) bool {
	server := s.node.members.servers[id]
	return s.space.Home != "" && server != nil && server.region == s.space.Home
}

// dependsOnAZone reports whether some zone has several members of a view, and so many that the others are no quorum.
func dependsOnAZone(c placement.Cluster, v quorum.View) bool {
	var buf [8]placement.Server
	zoned := buf[:0]
	for _, id := range v.Members() {
		if s := c.Server(id); s.Zone != "" {
			zoned = append(zoned, s)
		}
	}
	for i, lost := range zoned {
		if slices.ContainsFunc(zoned[:i], lost.SameZone) && !v.Quorum(func(id quorum.ServerID) bool { return !lost.SameZone(c.Server(id)) }) {
			return true
		}
	}
	return false
}
