package server

import (
	"fmt"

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

// checkSpelling refuses to enter a cluster under a new spelling of one of its regions. A member may go on
// under the name that its disk was made with. Founders are left to init, as nothing says which of them is right.
func (s *Server) checkSpelling(running []mesh.Member) error {
	if s.keepsRegion || s.ready.Load() {
		return nil
	}
	var rival *mesh.Member
	founded := false
	for i, m := range running {
		switch {
		case m.ID == s.store.ID():
			continue
		case m.Region == s.cfg.Region && m.Cluster != 0:
			return nil
		case m.Region != s.cfg.Region && region.Key(m.Region) == region.Key(s.cfg.Region) && region.Check(m.Region) == nil:
			rival = &running[i]
		}
		founded = founded || m.Cluster != 0
	}
	if rival == nil || !founded {
		return nil
	}
	return fmt.Errorf("--region %+q differs only in case or stray characters from %+q, the region of server %v, and would count as another region; spell them alike",
		s.cfg.Region, rival.Region, rival.ID)
}
