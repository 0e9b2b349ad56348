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
// Invariant: a server starts a rise only in raiseVersionIfDue. So a log or a revocation has been stored,
// and no server that it last saw as 0.4 is running or has a seat.

var errOlderServers = fmt.Errorf("%w: logs, bounds on an add and Redis's transactions need every server to be upgraded; see 'theseus status'", api.ErrInvalid)

// upgrade is what is known of the servers of release 0.4. The address book has each server's last release.
type upgrade struct {
	hasOlderServers atomic.Bool   // that are running
	notUpgraded     atomic.Uint64 // one that is running or has a seat, or zero
	neverSeen       atomic.Uint64 // a server of unknown release that has a seat, or zero
	versionIsDue    atomic.Bool   // a log or a revocation has been stored

	// These belong to the loop.
	runningOlder quorum.ServerID
	seated       map[quorum.ServerID]bool
	seatedAsOf   [2]uint64 // counts of the shards and of their changes
	savedVersion mesh.Version
}

// mostRemembered is how many more servers' releases are kept than there are servers.
// A restarted server must not forget the absent ones before it has learnt which have seats.
const mostRemembered = 256

// noteOlderServers follows a change of the members. Logs and bounds came in the same release as the newer planner.
func (s *Server) noteOlderServers(running []mesh.Member) {
	s.hasOlderServers.Store(slices.ContainsFunc(running, func(m mesh.Member) bool { return m.OlderPlanner }))
}

// rememberReleases runs in a turn of the engine.
func (s *Server) rememberReleases(running []mesh.Member) {
	if s.mesh.Version() >= mesh.LogsVersion {
		return
	}
	wasOlder, changed := s.addresses.wasOlder, false
	if len(wasOlder) > len(running)+len(s.seated)+mostRemembered {
		maps.DeleteFunc(wasOlder, func(id quorum.ServerID, _ bool) bool { return !s.seated[id] })
	}
	s.runningOlder = 0
	for _, m := range running {
		if older, seen := wasOlder[m.ID]; m.ID != s.store.ID() && (!seen || older != m.OlderPlanner) {
			wasOlder[m.ID], changed = m.OlderPlanner, true
		}
		if m.OlderPlanner {
			s.runningOlder = m.ID
		}
	}
	if changed {
		s.saveAddressBook()
	}
	s.reviewSeats()
}

// reviewSeats finds the servers that a rise might shut out. It runs in a turn of the engine.
func (s *Server) reviewSeats() {
	if s.mesh.Version() >= mesh.LogsVersion {
		return
	}
	status := s.node.Status()
	if asOf := [2]uint64{uint64(status.Shards()), status.ViewsEntered()}; asOf != s.seatedAsOf {
		s.seated, s.seatedAsOf = map[quorum.ServerID]bool{}, asOf
		for _, view := range status.Views() {
			for _, id := range view.Members() {
				s.seated[id] = true
			}
		}
	}
	notUpgraded, neverSeen := s.runningOlder, quorum.ServerID(0)
	for id := range s.seated {
		if older, seen := s.addresses.wasOlder[id]; older {
			notUpgraded = max(notUpgraded, id)
		} else if !seen && id != s.store.ID() {
			neverSeen = max(neverSeen, id)
		}
	}
	s.notUpgraded.Store(uint64(notUpgraded))
	s.neverSeen.Store(uint64(neverSeen))
	s.raiseVersionIfDue()
	s.saveVersion()
}

// checkFirstUse refuses the first log or revocation, unless every server that is running or has a seat was last seen upgraded.
func (s *Server) checkFirstUse() error {
	const need = "logs and revocations need every server to be upgraded"
	switch older, unknown := quorum.ServerID(s.notUpgraded.Load()), quorum.ServerID(s.neverSeen.Load()); {
	case s.mesh.Version() >= mesh.LogsVersion:
	case older != 0:
		return fmt.Errorf("%w: %s, and %s was last seen with an older release; upgrade or replace it", api.ErrInvalid, need, older)
	case unknown != 0:
		return fmt.Errorf("%w: %s, and this one has not seen which release %s runs; start or replace it, or ask another server", api.ErrUnavailable, need, unknown)
	}
	return nil
}

// checkVersion gives a clear answer to what an older server would only drop.
func (s *Server) checkVersion(req *api.Request) error {
	switch {
	case s.mesh.Version() >= mesh.LogsVersion || req.Retry.Withdraw || !req.NeedsNewServers():
		return nil
	case s.hasOlderServers.Load():
		return errOlderServers
	case !slices.ContainsFunc(req.Steps, func(step api.Step) bool { return step.Op.OnLog() }) || !s.Ready():
		return nil
	}
	return s.checkFirstUse()
}

// raisingVersion has the version rise before the client hears that the first log is stored. This server may have no copy of it.
func (s *Server) raisingVersion(req *api.Request, done func(api.Result)) func(api.Result) {
	if s.mesh.Version() >= mesh.LogsVersion || req.Retry.Withdraw || !slices.ContainsFunc(req.Steps, leavesLog) {
		return done
	}
	return func(res api.Result) {
		if res.Err == nil {
			s.requireVersion()
		}
		done(res)
	}
}

func leavesLog(step api.Step) bool {
	return step.Op == api.Append || step.Op == api.RestoreLog || step.Op == api.Retain && (step.Keep > 0 || step.TTL > 0)
}

// isOfLog tells a log's record from a name that only starts like one, which a server of 0.4 takes from any client.
func (s *Server) isOfLog(shard quorum.Shard, name string) bool {
	if !logs.IsRecord(name) {
		return false
	}
	in, log := s.node.Status().Spaces().OfShard(int(shard)), logs.Owner(name)
	index, _ := logs.Index(name)
	return in != nil && in.Transactions && (name == logs.HeadName(log) || name == logs.EntryName(log, index))
}

// raiseVersionFor comes before a value is stored. A log's first write may have come through a server of 50514f07, which raises nothing.
func (s *Server) raiseVersionFor(shard quorum.Shard, name string) {
	if s.savedVersion < mesh.LogsVersion && s.isOfLog(shard, name) {
		s.requireVersion()
		s.saveVersion()
	}
}

// raiseVersionIfRevoked follows a change of the revocations.
func (s *Server) raiseVersionIfRevoked() {
	if len(s.revocations.Encoded()) > 0 {
		s.requireVersion()
	}
}

func (s *Server) requireVersion() {
	s.versionIsDue.Store(true)
	s.raiseVersionIfDue()
}

// raiseVersionIfDue doesn't wait for a server that was never seen, since the state is already there to be harmed.
func (s *Server) raiseVersionIfDue() {
	if s.versionIsDue.Load() && s.Ready() && !s.hasOlderServers.Load() && s.notUpgraded.Load() == 0 {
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

// RefusesOlderBackups implements api.Membership. Those would miss what is stored, even while the rise has to wait.
func (s *Server) RefusesOlderBackups() bool {
	return s.mesh.Version() >= mesh.LogsVersion || s.versionIsDue.Load()
}
