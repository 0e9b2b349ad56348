package server

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/mesh"
	"github.com/theseus-mem/theseus/internal/wait"
)

// Only a home's own servers know which region is nearest to it, so each gossips that. A space's far region is
// chosen from this gossip once, when its home is set. Every plan then agrees on it, and a slow spell moves no data.

func regionHash(name string) uint32 { return uint32(quorum.HashName(name)) }

// stayingRegions lists the regions that have a server which is not leaving, in order, but for one. Just after init, gossip may not yet say that it is live.
func stayingRegions(running []mesh.Member, without string) (names []string) {
	for _, m := range running {
		if m.State != placement.Leaving && m.Region != without && !slices.Contains(names, m.Region) {
			names = append(names, m.Region)
		}
	}
	slices.Sort(names)
	return names
}

func (s *Server) announceNearest() {
	if nearest := s.mesh.Nearest(stayingRegions(s.mesh.Members(), s.cfg.Region)); nearest != "" {
		s.mesh.Announce(func(self *mesh.Member) { self.Nearest = regionHash(nearest) })
	}
}

// farRegion checks a home, and chooses the region of its far copies. That is "" in a cluster of one region.
func (s *Server) farRegion(ctx context.Context, home string, survive space.Survive) (string, error) {
	if !s.Ready() {
		return "", errNotReady
	}
	for began := time.Now(); ; {
		far, measured, err := chooseFar(s.mesh.Members(), home, survive)
		if err != nil || measured {
			return far, err
		}
		if wait.Sleep(ctx, timing.Tick); ctx.Err() != nil || time.Since(began) > timing.Gossip {
			return "", fmt.Errorf("%w: no server of %s has yet said which region is nearest to it", api.ErrUnavailable, home)
		}
	}
}

func chooseFar(running []mesh.Member, home string, survive space.Survive) (far string, measured bool, err error) {
	all, others := stayingRegions(running, ""), stayingRegions(running, home)
	switch {
	case !slices.Contains(all, home):
		return "", false, fmt.Errorf("%w: no live server is in the region %+.80q; the regions are %s", api.ErrInvalid, home, strings.Join(all, ", "))
	case len(others) == 0 && survive == space.Region:
		return "", false, fmt.Errorf("%w: a space can't survive the loss of %s while no other region has a live server", api.ErrInvalid, home)
	case len(others) == 0:
		return "", true, nil
	}
	votes := map[uint32]int{}
	for _, m := range running {
		if m.Region == home {
			votes[m.Nearest]++
		}
	}
	far = slices.MaxFunc(others, func(a, b string) int { return cmp.Compare(votes[regionHash(a)], votes[regionHash(b)]) })
	return far, len(others) == 1 || votes[regionHash(far)] > 0, nil
}

// spaceStatuses leaves out the default space.
func spaceStatuses(spaces []node.SpaceHealth) (rows []api.SpaceStatus) {
	for _, s := range spaces {
		if s.Number != 0 {
			rows = append(rows, api.SpaceStatus{Space: s.Space, FirstShard: s.First, Lost: s.Lost, Moving: s.Moving, HomeDark: s.HomeDark, SilentHome: s.Silent, Away: s.Away, NoFarCopy: s.NoFarCopy})
		}
	}
	return rows
}

func (out scrape) ofSpaces(spaces []api.SpaceStatus) {
	for _, s := range spaces {
		labels := []string{"space", s.Name, "home", cmp.Or(s.SilentHome, s.Home)}
		out.gauge("theseus_space_shards_lost", "A space's shards without a live majority, as this server sees it.", float64(s.Lost), labels...)
		if s.Home != "" {
			out.gauge("theseus_space_home_dark", "1 if this server reaches no server in a space's home, or none of those that have a shard's majority there.", flag(s.HomeDark || s.SilentHome != ""), labels...)
			out.gauge("theseus_space_shards_away", "A space's shards that serve, but have no majority at home.", float64(s.Away), labels...)
			out.gauge("theseus_space_shards_without_far_copy", "A space's shards that serve, but have no complete copy up outside the home.", float64(s.NoFarCopy), labels...)
		}
	}
}
