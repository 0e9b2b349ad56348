package server

import (
	"fmt"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/region"
	"github.com/theseus-mem/theseus/internal/mesh"
	"github.com/theseus-mem/theseus/internal/store"
)

// checkRegion refuses a name with stray characters, unless the data folder was made under that very name.
func (c Config) checkRegion() error {
	err := region.Check(c.Region)
	switch {
	case err == nil:
		return nil
	case c.Region != "" && store.RegionOf(c.storeOptions()) == c.Region:
		c.Logger.Warn("correct --region and restart this server, which keeps its data", "reason", err)
		return nil
	}
	return fmt.Errorf("--region: %w", err)
}

// checkSpelling refuses to enter a cluster under a new spelling of a running server's region. A member may go on
// under the name that its disk was made with. Founders are left to init, as nothing says which of them is right.
func (s *Server) checkSpelling(running []mesh.Member) error {
	if s.keepsRegion || s.ready.Load() {
		return nil
	}
	inCluster, _ := s.othersRegions(running)
	return s.compareSpelling(inCluster, nil)
}

// checkNewcomersSpelling takes the regions that came with the cluster config, which include dark ones.
// Other newcomers count only against a name that the cluster lacks, as gossip lists a refused one for a while.
func (s *Server) checkNewcomersSpelling(regions []string) error {
	inCluster, outside := s.othersRegions(s.mesh.Members())
	return s.compareSpelling(append(inCluster, regions...), outside)
}

func (s *Server) othersRegions(running []mesh.Member) (inCluster, outside []string) {
	for _, m := range running {
		switch {
		case m.ID == s.store.ID():
		case m.Cluster != 0:
			inCluster = append(inCluster, m.Region)
		default:
			outside = append(outside, m.Region)
		}
	}
	return inCluster, outside
}

// compareSpelling accepts an established name, and otherwise refuses one that is close to any other.
func (s *Server) compareSpelling(established, proposed []string) error {
	if slices.Contains(established, s.cfg.Region) {
		return nil
	}
	for _, name := range slices.Concat(established, proposed) {
		if name != s.cfg.Region && region.Key(name) == region.Key(s.cfg.Region) && region.Check(name) == nil {
			return fmt.Errorf("--region %+q differs only in case or stray characters from %+q, the region of servers in this cluster, and would count as another region; spell them alike", s.cfg.Region, name)
		}
	}
	return nil
}
