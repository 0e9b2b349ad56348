package update

import (
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A proposal that no member can read, and whose ballot was never closed, may hold a version that is
// chosen and has yet to turn up. A sequencer writes it off once it has shown that no such version ever will:
//
//  1. It is stuck, and says so in its Prepare. The members run a tombstone GC, for the sake of its fence.
//  2. A member is fenced if it took part in all of that GC without a restart, and is still in the view that
//     the GC chose. It then ignores former members, and whatever any member sent before its last restart.
//  3. Every member, not just a majority, promises that it is fenced, is waiting to learn no earlier proposal,
//     and has nothing newer than what it reports. Any version that is still on its way is therefore reported by its sender.
//  4. The sequencer reads the highest of those, and goes on from there. The lost outcomes count as forgotten.
//
// A lost version may still be on a former member's disk, which a recovery would merge. So the next version
// leaps above it, and the lost proposal is replaced only by one that has such a version.
//
// A place's proposal may be alone in having a transaction that was acknowledged. So it is written off only on an operator's word,
// and the commits of the proposal that it has displaced are kept (displaced.go).
//
// spec/lostrecord.pml models this.

// LossLeap is more updates than can have been proposed and not stored. A version that leaps has an RMW just above a multiple of it.
const LossLeap = 1 << 22

// Fencer starts a tombstone GC if it can, even if there are no tombstones.
type Fencer interface{ RaiseFence() }

// loss is what a sequencer knows of the proposals that it can't get past.
type loss struct {
	proposal      register.Tag // the highest of them
	heard, fenced quorum.Set   // in the current view
	held          register.Tag // the highest version that a fenced member has reported
}

// Fenced says that this member has synced the fence of a GC that chose the current view, and was running throughout that GC.
func (m *Member) Fenced() { m.fencedIn = m.epoch() }

// settled reports whether this member can say what step 3 asks.
func (o *object) settled() bool {
	return (o.fencedIn == o.epoch() || plant.Bug == "a proposal is written off without a fence") && len(o.learner.accepted) == 0 && o.reg.Held(o.name) == o.reg.Entry(o.name).Tag
}

// helpStuck is for a Prepare whose sequencer is stuck. No member need learn of a proposal: a later ballot does that for it.
//
// No GC ends while members have different tags that they can't read. So those with no proposal to lose take the highest, as a fill would.
func (o *object) helpStuck(m received) {
	o.learner.accepted = slices.DeleteFunc(o.learner.accepted, func(p acceptedProposal) bool { return p.tag.Less(m.Tag) })
	if own := o.reg.Entry(proposalPrefix + o.name); own.Damaged || own.Tag.IsZero() {
		o.reg.KeepTag(proposalPrefix+o.name, m.Ballot)
	}
	if o.Fencer != nil {
		o.Fencer.RaiseFence()
	}
}

// noteLoss takes in a promise. When that lets the sequencer write a proposal off, it asks again those that can't read it.
func (s *sequencer) noteLoss(m received) {
	l := &s.loss
	if l.heard.Add(m.sender.By); m.Fenced && s.mayWriteOff() && l.fenced.Add(m.sender.By) {
		l.held, s.promises.collected = l.held.Max(m.held), max(s.promises.collected, m.Collected)
		if s.everyMember(l.fenced) && len(s.promises.damaged) > 0 {
			s.prepare()
		}
	}
}

func (s *sequencer) mayWriteOff() bool {
	return s.ledger == nil || !s.loss.proposal.IsZero() && s.ledger.overruled == s.loss.proposal
}

func (s *sequencer) everyMember(of quorum.Set) bool {
	view := s.reg.View()
	if plant.Bug == "a proposal is written off by a majority" {
		return !view.Joint() && view.Quorum(of.Has)
	}
	return !view.Joint() && !slices.ContainsFunc(view.Current.Members, func(id quorum.ServerID) bool { return !of.Has(id) })
}

// stuck reports whether every member is up, none can read the highest proposal, and only a fence can help.
func (s *sequencer) stuck() bool {
	l, p := &s.loss, &s.promises
	if !s.mayWriteOff() {
		return false
	}
	return p.adopted.Tag.Less(l.proposal) && !s.closes(l.proposal) && s.everyMember(l.heard) && !s.everyMember(l.fenced)
}

// mustLeap reports whether the adopted proposal was written off, and no version is yet above all that it may have held.
func (s *sequencer) mustLeap() bool { return !s.produced && s.current.Tag.Time < s.writtenOff }

// leastNextRMW is below the RMW of the next version.
func (s *sequencer) leastNextRMW() uint64 {
	least := s.leastRMW()
	if s.mustLeap() {
		if plant.Bug == "a write-off does not leap" {
			return max(least, s.current.Tag.RMW)
		}
		return (max(least, s.current.Tag.RMW)/LossLeap + 2) * LossLeap
	}
	return least
}

// tellTooOld answers the updates that would have made a version but for the times of their ids. The lost proposal may be dated
// ahead of every clock, and then none could leap without being told a time that would do. No proposal backs these answers, so they
// say only that this attempt did nothing. A withdrawal would take one for more than that, but its condition never holds.
func (s *sequencer) tellTooOld(answers []answer) {
	for _, a := range answers {
		if a.result.Status == OutOfWindow && (a.update.holdsFor(s.current) || plant.Bug == "a write-off answers a withdrawal") {
			s.send(a.origin, a.result.Version, Message{Kind: Outcome, Round: a.round, Status: OutOfWindow})
		}
	}
}
