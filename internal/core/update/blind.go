package update

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A home shows an expiry by itself, since the far copy would make the same (exposure.go). That is false if the far copy
// holds a renewal that the home has passed over, because a recovery adopts whatever proposal it finds.
//
// A sequencer syncs a proposal before it sends it out of its region, and is never the far copy. So the promises of all the members at home reveal
// every proposal that has left it, unless its holder has left the shard. A ballot that can't rule such a proposal out is blind, and so is one
// that adopts a blind proposal. It stays so until a second region has voted for it.
//
// Invariant: an expiry that only a blind ballot has had chosen waits for two regions, like other commits.
// No blind ballot retires its place. spec/blind.pml models this.

// sight is what a ballot knows of the far copy's proposal. The numbers are part of the disk format.
type sight uint8

const (
	seeing   sight = iota
	blind          // its own expiries go unmarked
	doubtful       // it has also adopted a marked one, which may not have been chosen
)

// sightOf tells that from the tag of a place's proposal, in a shard that survives a region.
func sightOf(proposal register.Tag) sight { return min(sight(proposal.RMW/2%4), doubtful) }

// LacksFarProposals reports whether the far copy may have a proposal of a former member, of which this copy knows nothing.
func (m *Member) LacksFarProposals() bool { return m.lacksFar }

// NoteFarPulled says that this copy has pulled from the far copy, in the current view.
func (m *Member) NoteFarPulled() { m.lacksFar = false }

// seating sums up a configuration.
type seating struct {
	number, members uint64 // the second is a hash
	size            int
}

// noteSeating looks for a handover that has heard neither its leaver nor the far copy. That takes more than three members.
func (m *Member) noteSeating() {
	current := m.reg.View().Current
	was, is := m.seating, seating{number: current.Number, size: len(current.Members)}
	for _, id := range current.Members {
		is.members += quorum.Mix(uint64(id))
	}
	same := is.number == 1 || is.number <= was.number+1 && is.members == was.members
	if m.seating = is; !same && max(was.size, is.size) > 3 && m.Sequenced() && m.reg.SurvivesRegion() {
		m.lacksFar = true
	}
}

func (s *sequencer) mayBeBlind() bool { return s.ledger != nil && s.reg.HidesExposed() }

// awaitsHome gives the rest of the home a moment to promise, once a quorum has.
func (s *sequencer) awaitsHome() bool {
	p := &s.promises
	awaited := func(id quorum.ServerID) bool { return !p.from.Has(id) && !s.reg.IsFar(id) && !s.host.Peer(id).Suspect }
	if !s.mayBeBlind() || !slices.ContainsFunc(s.reg.View().Members(), awaited) {
		return false
	}
	s.after(s.quorumTimeout()+2*s.host.Peer(s.self).Sync, func() {
		if s.state == preparing && s.reg.View().Quorum(p.from.Has) {
			s.adopt()
		}
	})
	return true
}

func (s *sequencer) firstSight() (first sight) {
	p, view := &s.promises, s.reg.View()
	homePromised := func(c quorum.Config) bool {
		missing := slices.DeleteFunc(slices.Clone(c.Members), p.from.Has)
		return len(missing) == 0 || len(missing) == 1 && s.reg.IsFar(missing[0])
	}
	if !p.adopted.Value.Deleted {
		if plant.Bug != "a ballot that adopts a blind proposal isn't blind" {
			first = sightOf(p.adopted.Tag)
		}
	}
	unstored := func(c Commit) bool { return c.isExpiry() && s.reg.Entry(c[0].Name).Tag.Less(c[0].Tag) }
	switch {
	case !s.mayBeBlind():
		return seeing
	case first != seeing, (p.hasFar || plant.Bug == "a ballot overlooks the proposals of a former member") && (homePromised(view.Current) || plant.Bug == "a ballot that lacks a promise from the home isn't blind") && homePromised(view.Next):
		return first
	case slices.ContainsFunc(s.ledger.commits, unstored):
		return doubtful
	}
	return blind
}

// endBlindness follows a vote. An idle sequencer then proposes once more, so that the next ballot doesn't start blind.
func (s *sequencer) endBlindness() {
	l := s.ledger
	voted := func(id quorum.ServerID) bool { return ballotOf(s.learner.current.votes[id]) == s.ballot }
	if l.sight != seeing && s.reg.InTwoRegions(voted) {
		l.sight = seeing
	}
	if l.sight == seeing && l.again != nil && !s.busy() {
		s.sequence(request{update: l.again, origin: s.self}, s.host.Now()+timing.Stall, nil)
	}
}

func (l *ledger) markOfExpiry() uint32 {
	if l.sight != seeing {
		return plainMark
	}
	return expiryMark
}
