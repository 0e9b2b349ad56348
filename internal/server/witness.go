package server

import (
	"slices"
	"strings"

	"github.com/theseus-mem/theseus/internal/api"
	"github.com/theseus-mem/theseus/internal/core/node"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/rollback"
	"github.com/theseus-mem/theseus/internal/store/votefile"
)

// openWitness is called by the store, before it records this start.
func (s *Server) openWitness(id quorum.ServerID) rollback.Witness {
	w, err := votefile.OpenWitness(runtimeDir(), id, s.cfg.DataDir)
	if err != nil {
		s.cfg.Logger.Warn("there is no witness file; after any restart this server will wait for every member of its shards", "reason", err)
		return nil
	}
	s.witness = w
	return w
}

// unproven reports whether the disk may have gone back in time. A build without a witness leaves no proof that it hasn't.
// The operator's word stands in for that, unless the older build's vote file is of another start, or has a write that is too late for this disk.
func (s *Server) unproven(saved node.Config) bool {
	trusted := s.cfg.UpgradeTrustsDisk && s.votes.Upgraded() && !saved.VotesOutrunDisk()
	if s.proven = !saved.Restarted || s.witness.Vouches() || trusted; s.proven {
		s.witness.Vouch()
	}
	return !s.proven
}

// vouch runs in each turn.
func (s *Server) vouch() {
	s.mesh.SetCaughtUpIn(s.node.Status().CaughtUpIn())
	s.mesh.SetHeirOf(s.node.Status().HeirOf())
	s.mesh.SetSide(s.node.Status().Side())
	if !s.proven && s.node.Status().DiskProven() {
		s.proven = true
		s.witness.Vouch()
		s.log.Info("every copy has caught up")
	}
}

func publicWaits(waits []node.Wait) (public []api.Wait) {
	for _, w := range waits {
		p := api.Wait{Server: w.Server.String(), Shards: shardNumbers(w.Shards), For: []string{}}
		for _, id := range slices.Sorted(slices.Values(w.For)) {
			p.For = append(p.For, id.String())
		}
		public = append(public, p)
	}
	return public
}

// waitingFor lists the servers that any of the waits is for, in order.
func waitingFor(waits []api.Wait) []string {
	ids := []string{}
	for _, w := range waits {
		ids = append(ids, w.For...)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// logWait is for each survey. It repeats itself when this server has come to wait for other servers than before.
func (s *Server) logWait(before, now api.Status) {
	w := now.WaitOf(s.self.ID)
	news := before.Self.State == api.Waiting || !slices.Equal(w.For, before.WaitOf(s.self.ID).For)
	if len(w.For) > 0 && now.Self.State != api.Waiting && news { // at first it has yet to meet its peers
		ids := strings.Join(w.For, ",")
		if ids == w.Server {
			s.log.Error("a recovery has left this server the only copies, and it can't prove that its disk is up to date; start any servers that have joined since, or else run the command",
				"shards", len(w.Shards), "command", "theseus recover --accept-data-loss "+ids)
			return
		}
		s.log.Error("copies can't catch up, and don't vote, until these servers answer; start them, or if their disks are destroyed, and this one has not gone back in time, run the command",
			"shards", len(w.Shards), "first_shards", w.Shards[:min(len(w.Shards), 20)], "waiting_for", ids,
			"command", "theseus forget "+strings.Join(w.For, " "), "if_damaged_or_set_aside", "theseus recover --accept-data-loss "+ids)
	}
}
