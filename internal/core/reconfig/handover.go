package reconfig

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/invariant"
	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// advance takes this server's next step in the current view, and schedules itself
// again until the view moves on. Every step is idempotent, so lost messages and
// restarts need no other handling.
func (s *Shard) advance() {
	rec := s.record
	switch {
	case s.role == roleAmnesia:
		s.withdraw()
		return
	case !s.votes() || s.role == roleRetiring:
		return
	case s.is(roleVotedOut, roleReclaiming):
		return // the copy is kept until the stand-in's is complete
	case s.role == roleCandidate:
		s.insist(s.successor(rec.Consent))
	case s.role == roleRemoved:
		if !s.finalLog.syncing { // the question follows the log, so that the answer can say whether that has come
			s.tellAll(rec.View.Current.Members, &CheckView{})
		}

	// What is left is a member or a stand-in.
	case rec.View.Joint():
		s.fill()
	case rec.Proposal != nil:
		s.insist(quorum.Config{Number: rec.View.Current.Number + 1, Members: rec.Proposal, StandIns: rec.ProposalStandIns})
	case s.hasStaleMark() && s.proposal == nil && s.awaitsSwap(rec.View.Current.Members):
		// The mark can wait, and a swap can't (see yieldToSwap).
	case s.hasStaleMark():
		// Propose the same members without the stand-in's mark, once the finished backfill is on disk.
		s.afterSync(func() { s.insist(s.successor(rec.View.Current.Members)) })
	case s.renewing:
		s.insist(s.successor(rec.View.Current.Members))
	default:
		return
	}
	s.advanceLater(timing.Resend)
}

// Renew has the shard handed over to the same members. It does nothing while another step is being repeated.
func (s *Shard) Renew() {
	if !s.advanceDue {
		s.renewing = true
		s.advance()
	}
}

// advanceLater runs advance after at least the given time, and long enough for a
// step of a few round trips to finish. A round trip that was measured across a freeze
// is far too long, so a long one is believed only after shorter waits have failed.
func (s *Shard) advanceLater(least time.Duration) {
	if s.advanceDue {
		return
	}
	s.advanceDue = true
	s.advances++
	for _, id := range s.record.View.Members() {
		if p := s.host.Peer(id); !p.Suspect {
			least = max(least, min(3*p.Timeout, time.Duration(s.advances)*timing.Stall))
		}
	}
	s.after(s.host.Jitter(least), func() {
		s.advanceDue = false
		s.advance()
	})
}

// fill pulls from a sealed majority of the old members, counting this server if it
// is one. Every write that was acknowledged in the old view is on a majority of
// them, and two majorities overlap, so this copy then has every such write.
func (s *Shard) fill() {
	view := s.record.View
	if s.filled.Has(s.self) {
		s.tellAll(view.Members(), &IsFilled{})
		return
	}
	if s.advances > 0 { // the proposer has told them once
		s.tellAll(view.Members(), &Notice{})
	}
	if s.filling || !view.Next.Has(s.self) || s.leavesFillToOthers() {
		return
	}
	s.filling = true
	s.gather(&gather{
		paced:  !s.Complete(),
		enough: func(pulled quorum.Set) bool { return view.Current.Majority(pulled.Has) },
		done: func(ok bool) {
			if !ok {
				return
			}
			s.endSuccession()
			s.markComplete()
			s.afterSync(func() { // syncs what it pulled, and its own seal
				s.host.Reached(Filled)
				s.tellAll(view.Members(), &IsFilled{})
			})
		},
	})
}

// countFilled installs the new configuration once a majority of it is filled.
func (s *Shard) countFilled(from quorum.ServerID) {
	view := s.record.View
	s.filled.Add(from)
	if view.Joint() && view.Next.Majority(s.filled.Has) {
		s.Learn(quorum.View{Current: view.Next})
	}
}

// confirmInstalled tells a removed member that the joint view is over, once this member knows that durably.
func (s *Shard) confirmInstalled(to quorum.ServerID) {
	if s.Serves() {
		m := s.InstalledMessage(0)
		m.NeedsMore = s.needsAnswer(to) || m.NeedsMore || s.mustReread()
		m.Behind = s.isBehind(to)
		s.afterSync(func() {
			m.AwaitsLog = s.copy.Log.Awaits(to)
			s.tell(to, m)
		})
	}
}

// countInstalled retires a removed member's copy once a majority of the new members
// has synced the installation. If the copy went earlier, those members could restart
// in the joint view and find no old majority to fill from. A member that needs one
// of the copy's values is counted only once it has that value. The copy
// also waits for a successor that is behind (successor.go).
func (s *Shard) countInstalled(from quorum.ServerID, m *IsInstalled) {
	rec, behind := s.record, s.hearSuccessor(from, m)
	if !s.is(roleRemoved, roleVotedOut, roleReclaiming) || s.Supply(from, m) || s.VotedOut() || s.Overruled() || s.OwesSaved() {
		return
	}
	if s.resendLog(from, m.AwaitsLog) || behind {
		return
	}
	s.installed.Add(from)
	if rec.View.Current.Majority(s.installed.Has) && !s.awaitsSuccessor() {
		s.retire()
	}
}

// retire drops a copy that nobody needs, once its own operations have ended. The server can
// take no seat in the shard until then, so a write that is stuck is not left to its deadline.
func (s *Shard) retire() {
	s.beginRetiring()
	s.dropWhenIdle(s.host.Now() + timing.MaxTagRange)
}

func (s *Shard) dropWhenIdle(giveUpAt time.Duration) {
	invariant.Check(s.role == roleRetiring, "a copy that may yet be needed is kept")
	s.after(timing.Retire, func() {
		if s.host.Now() >= giveUpAt {
			s.copy.GiveUpWrites()
		}
		if !s.copy.Idle() {
			s.dropWhenIdle(giveUpAt)
			return
		}
		s.drop()
		s.host.Reached(Dropped)
	})
}
