package server

import (
	"fmt"
	"slices"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/mesh"
)

var errOlderServers = fmt.Errorf("%w: logs, bounds on an add and Redis's transactions need every server to be upgraded; see 'theseus status'", api.ErrInvalid)

// noteOlderServers follows a change of the members. Logs and bounds came in the same release as the newer planner.
func (s *Server) noteOlderServers(members []mesh.Member) {
	s.hasOlderServers.Store(slices.ContainsFunc(members, func(m mesh.Member) bool { return m.OlderPlanner }))
}

// refuseDuringUpgrade gives a clear answer to what an older server would only drop. None would apply it wrongly.
func (s *Server) refuseDuringUpgrade(req *api.Request) error {
	if s.hasOlderServers.Load() && req.NeedsNewServers() && !req.Retry.Withdraw {
		return errOlderServers
	}
	return nil
}
