package reconfig

import (
	"cmp"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// Join starts to make this server a member in place of out, or in addition if
// out is zero. It reports false if the shard can't take a newcomer just now.
func (s *Shard) Join(out quorum.ServerID) bool {
	view := s.record.View
	if s.role != roleNone || s.Muted() || view.Joint() || view.Has(s.self) {
		return false
	}
	members := replaced(view.Current, out, s.self)

	s.beginWarming()
	s.host.Reached(Warming)
	s.announceWarming(members)
	s.gather(&gather{
		paced: true, fromComplete: true, first: s.bulkSource(out),
		enough: func(pulled quorum.Set) bool { return len(pulled) > 0 },
		done: func(ok bool) {
			if ok {
				s.yieldToSwap(members, func() {
					s.whenMajorityAnswers(func() { s.afterDiskCheck(func() { s.consent(members, 0) }) })
				})
			}
		},
	})
	return true
}

// whenMajorityAnswers runs f once a majority of the members seems to answer. Without one, a newcomer would
// consent in vain, and its copy could then take in none of the last member's later writes (rescue/handoff.go).
func (s *Shard) whenMajorityAnswers(f func()) {
	answers := func(id quorum.ServerID) bool { return !s.host.Peer(id).Suspect }
	if s.record.View.Current.Majority(answers) {
		f()
		return
	}
	s.after(timing.FastPoll, func() { s.whenMajorityAnswers(f) })
}

// yieldToSwap runs f, which proposes members, once none of those is failing. A shard has one
// handover at a time, so one that began now would delay the stand-in by its whole length.
func (s *Shard) yieldToSwap(members []quorum.ServerID, f func()) {
	if s.awaitsSwap(members) {
		s.after(timing.Tick, func() { s.yieldToSwap(members, f) })
		return
	}
	f()
}

// awaitsSwap reports whether one of members is failing. It does so for timing.Swap at most in each view,
// because a member may be overdue at every look and yet never be voted out.
func (s *Shard) awaitsSwap(members []quorum.ServerID) bool {
	if !slices.ContainsFunc(members, s.host.Failing) {
		return false
	}
	s.yieldUntil = cmp.Or(s.yieldUntil, s.host.Now()+timing.Swap)
	return s.host.Now() < s.yieldUntil
}

// announceWarming asks the members to put off tombstone GC while this server is
// copying. A GC changes the view, which restarts the warm-up from nothing: the
// newcomer may already have copied a value whose tombstone was then dropped.
func (s *Shard) announceWarming(members []quorum.ServerID) {
	if s.Warming() {
		s.tellAll(s.record.View.Current.Members, &IsWarming{Members: members})
		s.after(timing.PacedPull/4, func() { s.announceWarming(members) })
	}
}

// consent records durably that this server will be a member if it is chosen. Once
// it has proposed, any member may finish the proposal, so the server must keep its
// copy until the successor is decided.
func (s *Shard) consent(members []quorum.ServerID, standsInFor quorum.ServerID) {
	s.recordConsent(members, standsInFor)
	s.afterSync(func() {
		s.copy.SetView(s.record.View, s.configRange())
		s.host.Reached(Consented)
		s.advance()
	})
}

// afterDiskCheck runs f once a majority of the current members has checked this
// server's disk, unless the view changes first.
//
// A newcomer waits for that before it consents. Two servers that were started from
// copies of one disk share an id, and a peer admits only one of them. If both could
// consent, both would take a successor that names the id for their own, and each
// could form a quorum with a different member. The wait costs nothing, since the
// newcomer's proposal needs the same majority.
func (s *Shard) afterDiskCheck(f func()) {
	if s.record.View.Current.Majority(s.host.Linked().Has) {
		f()
		return
	}
	s.after(timing.FastPoll, func() { s.afterDiskCheck(f) })
}
