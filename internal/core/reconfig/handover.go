package reconfig

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// advance takes this server's next step in the current view, and schedules itself
// again until the view moves on. Every step is idempotent, so lost messages and
// restarts need no other handling.
func (s *Shard) advance() {
	s.mend()
	rec := s.record
	switch {
	case s.role == roleAmnesia:
		s.Agreement.withdraw()
		return
	case !s.votes() || s.role == roleRetiring:
		return
	case s.is(roleVotedOut, roleReclaiming):
		return // the copy is kept until the stand-in's is complete
	case plant.Bug == "a newcomer gives up after it has proposed" && s.role == roleCandidate && s.Agreement.proposal != nil:
		s.drop()
		s.host.Reached(Dropped)
		return
	case s.role == roleCandidate:
		if members := s.Newcomer.membersToPropose(); members != nil {
			s.Agreement.insist(s.nextConfig(members))
		}
	case s.role == roleRemoved:
		s.leaver.askForRefresh(rec.View.Current.Members)
		if !s.finalLog.isSyncing() { // the question follows the log, so that the answer can say whether that has come
			if plant.Bug == "a removed member drops its copy without proof" {
				s.leaver.retire()
				break
			}
			s.tellAll(rec.View.Current.Members, &CheckView{})
		}

	// What is left is a member or a stand-in.
	case rec.View.Joint():
		s.filler.fill()
	case rec.Proposal != nil && plant.Bug != "nobody finishes a dead newcomer's proposal":
		s.Agreement.insist(quorum.Config{Number: rec.View.Current.Number + 1, Members: rec.Proposal, StandIns: rec.ProposalStandIns})
	case s.hasStaleMark() && !s.hasCaughtUp():
		s.refresher.consider(s.self, &Refresh{})
	case s.hasStaleMark() && !s.Agreement.hasProposed() && s.Agreement.awaitsSwap(rec.View.Current.Members):
		// The mark can wait, and a swap can't (see yieldToSwap).
	case s.hasStaleMark():
		// Propose the same members without the stand-in's mark, once the finished backfill is on disk.
		s.afterSync(func() { s.Agreement.insist(s.nextConfig(rec.View.Current.Members)) })
	case s.offer.ID != 0:
		s.Agreement.insist(withMark(s.nextConfig(rec.View.Current.Members), s.offer))
	case s.renewing:
		s.Agreement.insist(s.nextConfig(rec.View.Current.Members))
	default:
		return
	}
	s.repeater.advanceLater(timing.Resend)
}

// Renew has the shard handed over to the same members. It does nothing while another step is being repeated.
func (s *Shard) Renew() {
	if !s.repeater.isDue() {
		s.renewing = true
		s.advance()
	}
}

// hasStaleMark reports whether the view still marks this complete copy as a stand-in.
func (s *Shard) hasStaleMark() bool { return s.Complete() && s.record.View.Current.IsStandIn(s.self) }

// repeater has the Shard take its next step again, a while later.
type repeater struct {
	*local

	due   bool // in this era
	count int  // scheduled so far, likewise
}

func (rp *repeater) endEra() { rp.due, rp.count = false, 0 }

func (rp *repeater) isDue() bool       { return rp.due }
func (rp *repeater) hasRepeated() bool { return rp.count > 0 }

// advanceLater runs advance after at least the given time, and long enough for a
// step of a few round trips to finish. A round trip that was measured across a freeze
// is far too long, so a long one is believed only after shorter waits have failed.
func (rp *repeater) advanceLater(least time.Duration) {
	if rp.due {
		return
	}
	rp.due = true
	rp.count++
	for _, id := range rp.record.View.Members() {
		if p := rp.host.Peer(id); !p.Suspect {
			least = max(least, min(3*p.Timeout, time.Duration(rp.count)*timing.Stall))
		}
	}
	rp.after(rp.host.Jitter(least), func() {
		rp.due = false
		rp.parent.advance()
	})
}
