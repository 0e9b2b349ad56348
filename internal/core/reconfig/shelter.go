package reconfig

import (
	"time"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/timing"
)

// A newcomer that has consented can keep no orphan: the members may only be cut off, and may have chosen it.
// But it can pull from a member, as it might have done in a warm-up just before its consent. That is as safe
// now as it was then, because the view is the same, and a round of tombstone GC needs another.
//
// The copy stays what it was, so a stand-in's is not called complete, and the member is not told that its copy is safe.
// It is there for a recovery, in case the member is killed before it has found a server that can keep an orphan.

// shelterState lasts for one view.
type shelterState struct {
	pull     *pull
	wantedAt time.Duration
}

// Shelter is told again and again of a server that wants to hand its copy on. If that is a member, and this is a
// newcomer that has consented, it pulls. A reclaimed copy is older than the view, and so doesn't.
func (s *Shard) Shelter(from quorum.ServerID) {
	rec, state := s.record, &s.viewState.shelter
	if rec.Consent == nil || rec.Since <= rec.View.Current.Number || !s.votes() || !rec.View.Has(from) {
		return
	}
	if state.pull == nil || state.pull.ended {
		state.pull = &pull{from: from, gather: &gather{paced: true, needsRoom: true}, done: func(bool) {}}
		s.pull(state.pull)
		s.endIfUnwanted(state.pull)
	}
	if state.pull.from == from {
		state.wantedAt = s.host.Now()
	}
}

// endIfUnwanted leaves the member's link to its handoff, once that has turned to another server.
func (s *Shard) endIfUnwanted(p *pull) {
	s.after(timing.SlowPoll, func() {
		switch {
		case p.ended:
		case s.host.Now()-s.shelter.wantedAt > timing.Stall:
			s.endPull(p, false)
		default:
			s.endIfUnwanted(p)
		}
	})
}
