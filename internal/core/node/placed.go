package node

import (
	"cmp"
	"maps"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/clock"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
)

// Gossip gives the regions of running servers only. A server that joins or restarts during a cut could then not
// tell a far copy from a dead neighbour. So each server saves its members' regions, and a newcomer is given them.
// It saves their machines too, so that after a power cut the cluster clock knows how many it doesn't hear.

// Placed is the members of one region.
type Placed struct {
	Region   string
	Servers  []quorum.ServerID
	Machines []placement.Machine // of each of those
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

// recordedSites is where the servers were last known to be.
func (c *ClusterConfig) recordedSites() clock.Sites {
	sites := clock.Sites{}
	for _, p := range c.Placed {
		for i, id := range p.Servers {
			sites[id] = clock.Site{Region: p.Region, Machine: uint32(p.Machines[i])}
		}
	}
	return sites
}

// ClockSites has the members and the running servers. A member's machine is the recorded one, since
// machines get new names when they start, and only the record has those of the servers that are still down.
func (n *Status) ClockSites() clock.Sites {
	sites := n.shards.config.recordedSites()
	maps.DeleteFunc(sites, func(id quorum.ServerID, _ clock.Site) bool { return n.shards.seats[id] == 0 })
	for _, m := range n.members.running {
		sites[m.ID] = clock.Site{Region: m.Region, Machine: cmp.Or(sites[m.ID].Machine, uint32(m.Machine))}
	}
	return sites
}

// ClockChanges differs from its last value if ClockViews or ClockSites may. It is zero until there are shards.
func (n *Status) ClockChanges() uint64 {
	if n.Shards() == 0 {
		return 0
	}
	return n.ViewsEntered() + uint64(n.Shards()) + n.members.sitesChanged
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
			placed[i].Servers, placed[i].Machines = append(placed[i].Servers, s.ID), append(placed[i].Machines, s.Machine)
		} else if region != "" {
			placed = append(placed, Placed{region, []quorum.ServerID{s.ID}, []placement.Machine{s.Machine}})
		}
	}
	return placed
}

// recordSites takes the servers of a plan, and saves where they are if that is news of some member.
// Machines' new names wait until the time is confirmed, or one machine could count under two.
func (m *membership) recordSites(servers []placement.Server) {
	config, news := &m.shards.config, false
	recorded, servers := config.recordedSites(), slices.Clone(servers)
	for i, s := range servers {
		was := recorded[s.ID]
		if was.Machine != 0 && (s.Machine == 0 || !m.host.TimeConfirmed()) {
			servers[i].Machine = placement.Machine(was.Machine)
		}
		news = news || m.servers[s.ID].absence.named && s.Region != "" && was != clock.Site{Region: s.Region, Machine: uint32(servers[i].Machine)}
	}
	if news {
		config.Placed = placedOf(servers)
		m.sitesChanged++
		m.wrote(m.host.SaveClusterConfig(*config))
	}
}
