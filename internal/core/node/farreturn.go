package node

import (
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/health"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A far copy that has lost its seat takes it back, and the plan returns far copies to their usual region. If the
// fault lasts, each return stops the shard's writes again. These rules keep a seat where it works. None bears on safety.

// mostDoublings bounds the wait of a region that keeps losing a far seat, to about ten minutes.
const mostDoublings = 6

// farLosses counts how often a shard's far seat has lately been taken from this server, or from its region.
type farLosses struct {
	count int
	at    time.Duration
}

// noteFarLoss compares the view that has just been entered with the configuration before.
func (s *shard) noteFarLoss(before quorum.Config) {
	if s.space.Survive == space.Spread {
		return
	}
	m, now := s.node.members, s.View().Newest()
	ours := func(id quorum.ServerID) bool { return m.Region(id) == m.region }
	replaced := slices.ContainsFunc(now.StandIns, func(mark quorum.StandIn) bool {
		return !before.Has(mark.ID) && mark.For != mark.ID && ours(mark.For) && (mark.For == m.id || !ours(mark.ID))
	})
	if !replaced {
		return
	}
	if s.Now()-s.farLosses.at > timing.DarkRegion {
		s.farLosses.count = 0
	}
	s.farLosses = farLosses{s.farLosses.count + 1, s.Now()}
}

// onProbation reports whether this server should leave a working far copy its seat for now. One loss is forgiven at once.
func (s *shard) onProbation() bool {
	l := s.farLosses
	return l.count > 1 && s.Now()-l.at < timing.Start<<min(l.count-2, mostDoublings) && s.hasOtherFarCopy() && !s.atHome(s.node.id) &&
		plant.Bug != "a far copy returns however often it fails"
}

// hasOtherFarCopy reports whether this server is outside the shard's home, and so is some member that is up.
func (s *shard) hasOtherFarCopy() bool {
	home := s.node.members.homeOf(s)
	return home != "" && home != s.node.region && slices.ContainsFunc(s.View().Current.Members, func(id quorum.ServerID) bool {
		p := s.Peer(id)
		return p.Region != home && !p.Down
	})
}

// unprovenWays lists the healthy members at home with which this server must yet exchange a value, before it displaces a far copy.
func (s *shard) unprovenWays() (ids quorum.Set) {
	if !s.hasOtherFarCopy() {
		return nil
	}
	home := s.node.members.homeOf(s)
	for _, id := range s.View().Current.Members {
		if p := s.Peer(id); p.Region == home && !p.Down && p.Sick == health.Well && !s.node.members.carried(id, max(s.Now()-timing.Start, s.farLosses.at)) {
			if plant.Bug != "a far copy returns over any link" {
				ids.Add(id)
			}
		}
	}
	return ids
}

// writesNeedThisServer reports whether the shard's writes have stopped for want of a second region, and this server is in one.
func (s *shard) writesNeedThisServer() bool {
	home := s.node.members.homeOf(s)
	return s.space.Survive == space.Region && home != "" && home != s.node.region && !s.hasOtherFarCopy()
}
