package reconfig

import (
	"cmp"
	"slices"
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// The members that stay are a majority, so they can install a configuration before its newcomer has filled.
// That successor is then behind: it lacks what was written while it warmed. Quorums don't mind. But if the
// others are lost too, those writes are only on the leaver, which a recovery may come too late for.
//
// So a successor that is behind goes on pulling, from a majority of the members or else from the leaver.
// The leaver keeps its copy meanwhile, unless the successor is silent.
//
// The leaver may have a write that never finished, or a value that has been deleted since it left. Tombstone GC
// and a flush (node/flush.go) must know that none of those can still reach a member, and both need every member.
//
// Invariant: a copy pulls from its leaver only until it first takes part in either. It refuses both while it is behind.
//
// None of this is durable. A server that has restarted can't tell what it took part in, and so has no role here.

// succession is the successor's side.
type succession struct {
	leaver quorum.ServerID // zero unless the copy is behind
	gather *gather
	asked  bool // the leaver is waiting to hear that it has caught up
}

// predecessor is the leaver's side.
type predecessor struct {
	open       bool          // the copy had a vote when it left, and so has missed no tombstone GC until then
	successors quorum.Set    // that may be behind
	answeredAt time.Duration // when a member first answered
	behindAt   time.Duration // when a successor last said that it was behind
}

// Behind reports whether this copy has taken a member's seat, and may yet pull from that server.
func (s *Shard) Behind() bool { return s.succession.leaver != 0 }

// noteSuccession is told of the view that is about to be entered.
func (s *Shard) noteSuccession(view quorum.View) {
	before, consent := s.record.View, s.record.Consent
	switch {
	case !s.votes() || Overrules(view, before.Newest().Number):
		s.succession, s.predecessor = succession{}, predecessor{}
	case before.Has(s.self) && !view.Has(s.self):
		joined := slices.DeleteFunc(slices.Clone(view.Current.Members), before.Current.Has)
		s.succession, s.predecessor = succession{}, predecessor{open: true, successors: joined}
	case view.Has(s.self):
		s.predecessor = predecessor{}
		for _, id := range before.Current.Members {
			if consent != nil && !slices.Contains(consent, id) && s.Complete() { // a stand-in has Backfill
				s.succession = succession{leaver: id}
			}
		}
	}
}

// pullIfBehind is for each view after the joint one, in which the fill does the same.
func (s *Shard) pullIfBehind() {
	current, leaver := s.record.View.Current, s.succession.leaver
	if !s.Behind() || !current.Has(s.self) {
		return
	}
	g := &gather{leaver: leaver, enough: func(pulled quorum.Set) bool {
		return current.Majority(pulled.Has) || pulled.Has(leaver) || s.diskFull() // which may need a tombstone GC to make room
	}}
	g.done = func(ok bool) {
		if ok {
			s.endSuccession()
		}
	}
	s.succession.gather = g
	s.gather(g)
}

// endSuccession also ends the pulls that were overtaken, so that nothing more comes from the leaver.
func (s *Shard) endSuccession() {
	was := s.succession
	s.succession = succession{}
	if was.gather != nil && !was.gather.ended {
		s.endGather(was.gather, false)
	}
	for _, p := range slices.Clone(s.pulls) {
		if p.gather == was.gather {
			s.endPull(p, false)
		}
	}
	if was.asked {
		s.confirmInstalled(was.leaver)
	}
}

// isBehind reports whether this copy is behind the former member that has asked to be released.
func (s *Shard) isBehind(asker quorum.ServerID) bool {
	behind := s.succession.leaver == asker
	s.succession.asked = s.succession.asked || behind
	return behind
}

// owesSuccessor reports whether this former member answers its successor's pull.
func (s *Shard) owesSuccessor() bool {
	return s.predecessor.open && s.votes()
}

// hearSuccessor takes in an IsInstalled, and reports whether its sender still needs this copy.
// The wait lasts for a notice at most, so that a successor that is stuck holds up no drain for good.
func (s *Shard) hearSuccessor(from quorum.ServerID, m *IsInstalled) (behind bool) {
	l, now := &s.predecessor, s.host.Now()
	if !l.open {
		return false
	}
	if l.answeredAt = cmp.Or(l.answeredAt, now); !m.Behind || now-l.answeredAt > timing.Notice {
		l.successors = l.successors.Without(from)
		return false
	}
	if l.behindAt != 0 {
		s.installed = nil // the members that answered an earlier question may have been lost since
	}
	l.behindAt = now
	return true
}

// awaitsSuccessor reports whether a successor that is up, and stays, has yet to say that it is not behind.
func (s *Shard) awaitsSuccessor() bool {
	awaited := func(id quorum.ServerID) bool { return s.record.View.Newest().Has(id) && !s.host.Peer(id).Suspect }
	l := s.predecessor
	return s.host.Now()-max(l.answeredAt, l.behindAt) < timing.SilentSuccessor && slices.ContainsFunc(l.successors, awaited)
}
