package update

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/timing"
	"github.com/theseus-mem/theseus/internal/plant"
)

// This file says what a shard that survives a region may show: safe versions (register/exposure.go), and their expiries.
// A second region needn't have such a tombstone, since it would make its own. So objects go on expiring in a home that is cut off.
//
// A place's commit is safe once two regions hold a proposal that has it. So are those up to the base (sequencer.trim).

// These are the lower half of a commit's RMW.
const (
	plainMark  = 1
	expiryMark = 2 // it only deletes what is overdue, and its ballot wasn't blind
)

func (c Commit) isExpiry() bool { return uint32(c[0].Tag.RMW) == expiryMark }

// leavesToHome reports whether a member must not sequence this place. The home could pass over a far copy's
// proposal that renews an object, and show the object as expired. A recovery would then adopt that proposal.
func (o *object) leavesToHome(id quorum.ServerID) bool {
	return o.place != nil && o.reg.SurvivesRegion() && o.reg.IsFar(id)
}

// memberAtHome is asked to sequence what a far copy may not, since the relay may reach no other. It is each that answers in turn, or zero.
func (o *object) memberAtHome(turn int) quorum.ServerID {
	able := slices.DeleteFunc(slices.Clone(o.reg.View().Newest().Members), func(id quorum.ServerID) bool {
		return o.leavesToHome(id) || o.host.Peer(id).Suspect
	})
	if len(able) == 0 {
		return 0
	}
	return able[turn%len(able)]
}

// exposedProposal is a chosen proposal that brought new commits, up to a revision. No second region is known to hold it.
type exposedProposal struct {
	tag      register.Tag
	revision uint64
}

// MayShow reports whether a client may be told of a version that a quorum holds, without a word from another region.
func (m *Member) MayShow(e register.Entry) bool {
	switch {
	case e.Tag.IsZero() || !m.reg.HidesExposed():
		return true
	case m.Sequenced():
		_, proposal, known := m.ExposedProposal(e.Name, e.Tag.Time, func(name string) bool { return name == e.Name })
		return known && proposal.IsZero() || m.retiredAfter(e)
	}
	safe := m.reg.Safe(e.Name)
	return !safe.Tag.Less(e.Tag) || e.Deleted && (e.Tag == m.TombstoneAfter(safe.Tag).Tag && m.hasExpired(safe) || plant.Bug == "any delete passes for an expiry")
}

// hasExpired allows for a sweeper whose clock is just ahead, but not for one that was set back (swept.go).
func (m *Member) hasExpired(e register.Entry) bool {
	v, now := register.Value{Expires: e.Expires}, m.host.Time()
	return m.host.TimeConfirmed() && v.Overdue(now) || v.Overdue(min(m.reg.Horizon().Expired, now+micros(timing.SlowPoll)))
}

// retiredAfter reports whether a version's place has come to rest since, which takes every commit out of its proposal.
func (m *Member) retiredAfter(e register.Entry) bool {
	proposal := m.reg.Entry(ProposalRecord(m.Subject(e.Name)))
	return proposal.Deleted && e.Tag.Time <= proposal.Tag.Time || proposal.Tag.IsZero() && e.Tag.Time < m.reg.Horizon().Collected
}

// ExposedProposal is what two regions must hold before some objects of the named one's place are shown as they were at a revision.
// Its tag is zero if they may be shown now. known is false if this member hasn't learned that revision.
func (m *Member) ExposedProposal(name string, revision uint64, covers func(name string) bool) (record string, tag register.Tag, known bool) {
	o := m.objects[m.Subject(name)]
	if o == nil || !o.place.known || o.place.revision < revision {
		return "", tag, false
	}
	p := o.place
	for _, c := range slices.Backward(after(p.history, p.safe)) {
		if c.Revision() <= revision && slices.ContainsFunc(c, func(o Object) bool { return covers(o.Name) }) {
			first := slices.IndexFunc(p.exposed, func(e exposedProposal) bool { return e.revision >= c.Revision() })
			if brought := p.exposed[first].tag; !c.isExpiry() || sightOf(brought) == doubtful {
				return ProposalRecord(o.name), brought, true
			}
		}
	}
	return "", tag, true
}

// NoteSafeProposal says that two regions hold a chosen proposal of the named object's place, or a later one.
func (m *Member) NoteSafeProposal(name string, tag register.Tag) {
	if o := m.objects[m.Subject(name)]; o != nil {
		o.place.noteSafe(func(e exposedProposal) bool { return !tag.Less(e.tag) })
	}
}

// noteSafeVotes goes by the votes of this view, each of which follows a sync.
func (o *object) noteSafeVotes() {
	o.place.noteSafe(func(e exposedProposal) bool {
		return o.reg.InTwoRegions(func(id quorum.ServerID) bool { return !o.learner.current.votes[id].Less(e.tag) })
	})
	if s := o.sequencer; s != nil {
		s.endBlindness()
	}
}

func (p *place) noteSafe(isSafe func(exposedProposal) bool) {
	for len(p.exposed) > 0 && isSafe(p.exposed[0]) {
		p.safe, p.exposed = max(p.safe, p.exposed[0].revision), p.exposed[1:]
	}
}

// noteExposed is for a proposal that the place is about to move on to.
func (p *place) noteExposed(proposal register.Tag, t tail) {
	if len(after(t.commits, p.revision)) > 0 {
		p.exposed = append(p.exposed, exposedProposal{proposal, t.revision})
	}
	p.safe = max(p.safe, t.base)
	p.noteSafe(func(e exposedProposal) bool { return e.revision <= p.safe })
}
