package server

import (
	"fmt"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/placement"
	"github.com/theseus-mem/theseus/internal/mesh"
)

// A server that peers can't dial gets no seat (mesh/dialback.go). If it has no copy, it stays waiting, so that neither
// shards nor clients come to it. If it has some, its votes are better than none, and it only says that it is stranded.

// state is what gossip and operators are told. It runs in a turn of the engine.
func (s *Server) state() placement.State {
	state, dialling := s.node.Status().State(), s.mesh.Dialling()
	if state != placement.Live || dialling == mesh.Dialable || dialling == mesh.RegionClosed {
		return state
	}
	if dialling == mesh.Untried && (s.announced == placement.Live || len(s.mesh.Members()) == 1) { // alone, it may have the last copies to recover
		return state
	}
	if copies, _ := s.node.Status().Holding(); copies > 0 {
		return state
	}
	return placement.Waiting
}

// checkFounders is for an init, which gives every server seats.
func (s *Server) checkFounders() error {
	for _, m := range s.mesh.Members() {
		if m.Undialable && s.ClusterID() == "" {
			return fmt.Errorf("%w: other servers can't dial server %s at %s; check its --advertise and its firewall, or stop it", api.ErrInvalid, m.ID, m.Address)
		}
	}
	return nil
}
