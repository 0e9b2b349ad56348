package node

import (
	"cmp"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// Gossip gives the regions of running servers only. A server that joins or restarts during a cut could then not
// tell a far copy from a dead neighbour. So each server saves its members' regions, and a newcomer is given them.

// Placed is the members of one region.
type Placed struct {
	Region  string
	Servers []quorum.ServerID
}

// recordedRegion is the region in which a member was last known to be, or is empty.
func (c *ClusterConfig) recordedRegion(id quorum.ServerID) string {
	for _, p := range c.Placed {
		if slices.Contains(p.Servers, id) {
			return p.Region
		}
	}
	return ""
}

// LastRegion is a server's region, by gossip or else by the record.
func (m *membership) LastRegion(id quorum.ServerID) string {
	if s := m.servers[id]; s != nil && s.region != "" {
		return s.region
	}
	return m.shards.config.recordedRegion(id)
}

// placedOf groups the servers whose regions are known.
func placedOf(servers []placement.Server) (placed []Placed) {
	for _, s := range servers {
		region := cmp.Or(s.Region, s.Recorded)
		if i := slices.IndexFunc(placed, func(p Placed) bool { return p.Region == region }); i >= 0 {
			placed[i].Servers = append(placed[i].Servers, s.ID)
		} else if region != "" {
			placed = append(placed, Placed{region, []quorum.ServerID{s.ID}})
		}
	}
	return placed
}

// recordRegions takes the servers of a plan, and saves their regions if some member's is news.
func (m *membership) recordRegions(servers []placement.Server) {
	config := &m.shards.config
	if slices.ContainsFunc(servers, func(s placement.Server) bool {
		return m.servers[s.ID].absence.named && s.Region != "" && s.Region != config.recordedRegion(s.ID)
	}) {
		config.Placed = placedOf(servers)
		m.wrote(m.host.SaveClusterConfig(*config))
	}
}
