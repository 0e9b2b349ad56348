package server

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/logs"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/mesh"
)

// The first log or revocation raises the cluster's version (mesh.Version), and release 0.4 is refused from then on.
//
// Invariant: a disk has the version no later than a log's record or a revocation, and the mesh has it before the disk.

var errOlderServers = fmt.Errorf("%w: logs, bounds on an add and Redis's transactions need every server to be upgraded; see 'theseus status'", api.ErrInvalid)

// upgrade is what is known of the servers of release 0.4.
type upgrade struct {
	hasOlderServers atomic.Bool   // that are running
	notUpgraded     atomic.Uint64 // one of lastSeenOlder, or zero

	// These belong to the loop.
	lastSeenOlder map[quorum.ServerID]bool // that have a seat or are running, and which of those are running
	savedVersion  mesh.Version
}

// noteOlderServers follows a change of the members. Logs and bounds came in the same release as the newer planner.
func (s *Server) noteOlderServers(running []mesh.Member) {
	s.hasOlderServers.Store(slices.ContainsFunc(running, func(m mesh.Member) bool { return m.OlderPlanner }))
}

// rememberOlderServers runs in a turn of the engine.
func (s *Server) rememberOlderServers(running []mesh.Member) {
	older := map[quorum.ServerID]bool{}
	for id := range s.lastSeenOlder {
		older[id] = false
	}
	for _, m := range running {
		if delete(older, m.ID); m.OlderPlanner {
			older[m.ID] = true
		}
	}
	s.lastSeenOlder = older
	s.forgetUnseated()
}

// forgetUnseated runs in a turn of the engine.
func (s *Server) forgetUnseated() {
	maps.DeleteFunc(s.lastSeenOlder, func(id quorum.ServerID, running bool) bool { return !running && !s.node.Status().Seated(id) })
	var last quorum.ServerID
	for id := range s.lastSeenOlder {
		last = max(last, id)
	}
	s.notUpgraded.Store(uint64(last))
}

// mayRaiseVersion refuses to shut out a server that is running, or that some shard counts on.
func (s *Server) mayRaiseVersion() error {
	if id := quorum.ServerID(s.notUpgraded.Load()); id != 0 && s.mesh.Version() < mesh.LogsVersion {
		return fmt.Errorf("%w: logs and revocations need every server to be upgraded, and %s was last seen with an older release; upgrade or replace it", api.ErrInvalid, id)
	}
	return nil
}

// checkVersion gives a clear answer to what an older server would only drop, and raises the version for a write of a log.
func (s *Server) checkVersion(req *api.Request) error {
	switch {
	case s.mesh.Version() >= mesh.LogsVersion || req.Retry.Withdraw || !req.NeedsNewServers():
		return nil
	case s.hasOlderServers.Load():
		return errOlderServers
	case !slices.ContainsFunc(req.Steps, func(step api.Step) bool { return step.Op.OnLog() }) || !s.Ready():
		return nil
	}
	err := s.mayRaiseVersion()
	if err == nil {
		s.mesh.Raise(mesh.LogsVersion)
	}
	return err
}

// raiseVersionFor comes before a name is stored. A log's first write may have come through a server of 50514f07, which raises nothing.
func (s *Server) raiseVersionFor(name string) {
	if s.savedVersion < mesh.LogsVersion && logs.IsRecord(name) {
		s.mesh.Raise(mesh.LogsVersion)
		s.saveVersion()
	}
}

// raiseVersionIfRevoked follows a change of the revocations.
func (s *Server) raiseVersionIfRevoked() {
	if len(s.revocations.Encoded()) > 0 {
		s.mesh.Raise(mesh.LogsVersion)
	}
}

// saveVersion runs in a turn of the engine.
func (s *Server) saveVersion() {
	if v := s.mesh.Version(); v > s.savedVersion {
		s.savedVersion = v
		s.engine.Changed(s.store.SetRecord(versionKey, strconv.AppendUint(nil, uint64(v), 10)))
		s.log.Info("the cluster has logs or revocations, so it refuses the servers and backups of release 0.4")
	}
}

// RefusesOlderBackups implements api.Membership.
func (s *Server) RefusesOlderBackups() bool { return s.mesh.Version() >= mesh.LogsVersion }
