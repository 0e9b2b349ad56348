package placement

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/plant"
)

// A space without a home may list its regions. Each of them then has its quota of a shard's copies: one of three
// in three regions, and at most two of five. The list is a cost and not a ban. A copy for which it has no server goes to
// a region that is not listed, rather than beyond a quota, so that the shard can still lose any one region.

// offList is the least that a seat costs outside the quotas. Within them, it costs the other members in its region.
const offList = 8

func (s *shape) listed() bool { return len(s.list) > 0 }

// wants reports whether the space's copies belong in a region. For a space with a home, that is its home.
func (s *shape) wants(region string) bool {
	if s.homed() {
		return region == s.space.Home
	}
	return !s.listed() || slices.Contains(s.list, region) || plant.Bug == "any region will do for a listed space"
}

func (s *shape) quota() int { return (s.replicas + len(s.list) - 1) / len(s.list) }

// listedCost rises with the other members in the seat's region, so it is what the seat adds to a sum over the regions.
func (s *shape) listedCost(at seat) int {
	wanted := s.wants(at.region)
	if wanted && (at.beside < s.quota() || plant.Bug == "a dark region's copies stay within the list") {
		return at.beside
	}
	return offList + 2*at.beside + bit(!wanted)
}

// HasOlderPlanner reports whether a running server is of a release that knows of no lists or machines.
//
// A move is made by its newcomer, so two servers whose plans differ could each wait for the other, or undo each other's moves.
// Until that server has gone, plans therefore place copies as it does, and leave alone those that the lists would move.
func (c Cluster) HasOlderPlanner() bool {
	return slices.ContainsFunc(c.Servers, func(s Server) bool { return s.OlderPlanner && s.State != Absent }) && plant.Bug != "lists are followed beside an older planner"
}
