package update

import (
	"slices"
	"strings"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/plant"
)

// A member may have to take the tag of a place's proposal that nobody can read, in place of one that it can
// (reconfig/unreadable.go). That one may be alone in having an acknowledged commit. So it is kept as a
// record of its own, which travels like the others. A write-off stores its commits before the place goes on.
//
// Invariants:
//   - A write-off needs a fence from after the last displacement. Each member then has the highest displaced proposal, and every stored version.
//   - While a place has a displaced proposal, its tombstones stay. So that proposal brings no deleted object back.
const displacedPrefix = register.InternalPrefix + "d"

// IsDisplaced reports whether e is a displaced proposal.
func IsDisplaced(e register.Entry) bool {
	return isLive(e) && strings.HasPrefix(e.Name, displacedPrefix)
}

// displacedTag leaves room for the record's tombstone, below the tag of any later proposal's.
func displacedTag(proposal register.Tag) register.Tag {
	proposal.RMW *= 2
	return proposal
}

// KeepDisplaced is for a record's version that is about to give way to a tag without a value.
func (m *Member) KeepDisplaced(record string, v register.Version) {
	if strings.HasPrefix(record, PlaceProposals) && !v.Tag.IsZero() && !v.Value.Damaged {
		m.reg.Keep(displacedPrefix+record[len(proposalPrefix):], register.Version{Tag: displacedTag(v.Tag), Value: v.Value})
	}
}

func (m *Member) hasDisplaced(name string) bool {
	return m.Sequenced() && !register.Internal(name) && isLive(m.reg.Entry(displacedPrefix+m.Subject(name)))
}

// toRetireFor returns the record to retire when a displaced proposal is due, if any. That one
// stays until this member can read a later proposal. If the place has none left, a ballot makes one.
func (m *Member) toRetireFor(displaced string) (record string) {
	switch own := m.reg.Entry(proposalPrefix + displaced[len(displacedPrefix):]); {
	case own.Tag.IsZero():
		return own.Name
	case !own.Damaged && m.reg.Entry(displaced).Tag.Less(displacedTag(own.Tag)):
		return displaced
	}
	return ""
}

// storeDisplaced is a sequencer's first step after it has written a place's proposal off. It has a quorum store the displaced proposal's commits.
func (s *sequencer) storeDisplaced(done func()) {
	if !isLive(s.reg.Entry(displacedPrefix + s.name)) {
		done()
		return
	}
	s.reg.ReadNow(displacedPrefix+s.name, register.HeadStart{TagWillDo: true}, s.deadline, func(res register.Result) {
		if res.Status == register.OK {
			displaced := register.Version{Tag: res.Version.Tag, Value: res.Version.Value.Clone()}
			s.after(0, func() { s.storeOnQuorum(s.worthStoring(displaced), done) })
		}
	})
}

// worthStoring lists a displaced proposal's versions, unless a later ballot has gone on without them and has
// left a trace. They were then never chosen, and would mix two histories.
func (s *sequencer) worthStoring(displaced register.Version) []Object {
	t, _, ok := decodeTail(displaced)
	if !ok || len(t.commits) == 0 {
		return nil
	}
	versions, place := slices.Concat(t.commits...), s.name[len(placePrefix):]
	if SameBallot(displaced.Tag, s.loss.proposal) {
		return versions
	}
	// A ballot that adopted these commits has stored them with its own, or before.
	later, _ := s.reg.Entries("", 1, func(e register.Entry) bool {
		of, isProposal := PlaceOf(e.Name)
		return of == place && !isProposal && e.Tag.Time > t.base && !slices.ContainsFunc(t.commits, func(c Commit) bool { return c[0].Tag == e.Tag })
	})
	if len(later) > 0 && plant.Bug != "a write-off stores the commits of a rival ballot" {
		return slices.DeleteFunc(versions, func(v Object) bool { return s.reg.Entry(v.Name).Tag != v.Tag }) // the rest may need repair
	}
	return versions
}

func (s *sequencer) storeOnQuorum(versions []Object, done func()) {
	left := len(versions) + 1
	stored := func(res register.Result) {
		if res.Status != register.OK {
			return
		}
		if left--; left == 0 {
			s.ledger.forgetReads()
			done()
		}
	}
	for _, v := range slices.Backward(versions) {
		s.reg.Keep(v.Name, v.Version)
	}
	for _, v := range versions {
		s.reg.Propagate(v.Name, v.Tag, s.deadline, stored)
	}
	stored(register.Result{})
}
