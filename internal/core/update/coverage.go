package update

import (
	"slices"
	"strings"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// An Extent says which of a place's commits a copy holds: all up to the revision Through, except perhaps those of its gap.
// To hold a commit is to have each of its versions or a later one, or to have collected the tombstone.
// For a far copy, the version that has expired stands for its expiry (exposure.go).
type Extent struct {
	Through            uint64
	GapAfter, GapUntil uint64 // zero if there is no gap
}

// Solid is the revision up to which no commit is missing.
func (x Extent) Solid() uint64 {
	if x.GapUntil == 0 {
		return x.Through
	}
	return x.GapAfter
}

func (x Extent) holds(revision uint64) bool {
	return revision <= x.Solid() || x.GapUntil < revision && revision <= x.Through
}

// Coverage follows the Extent of each of a copy's places, so that a recovery can tell whether it has parts of
// transactions (rescue/proof.go).
//
// A copy is gapless if it holds every commit that has left its own proposals. That one fact is durable
// (reconfig/gapless.go), and after a restart the extents follow from it and from the proposals.
//
// Invariant: an extent claims only commits that the copy holds. The owner hears of a gap before the version that makes it is saved.
type Coverage struct {
	reg     *register.Replica
	owner   CoverageOwner
	founded bool               // the places that are not in places have no gap
	places  map[string]covered // each has a live proposal, or a gap
	gaps    uint64
}

// CoverageOwner keeps the durable mark.
type CoverageOwner interface {
	// MissesNothing reports whether no commit leaves a proposal before the copy holds it.
	MissesNothing() bool
	// Gapped says that the copy may have missed a commit. It must not call back into the copy.
	Gapped()
}

type covered struct {
	Extent
	proposed uint64 // the revision of the copy's proposal
	// The copy also holds this ballot's commits up to ballotThrough, though it has not learned that they are chosen.
	ballot        register.Tag
	ballotThrough uint64
}

// NewCoverage is for a copy as it was found on disk. Its owner must pass on each change to Replacing.
func NewCoverage(reg *register.Replica, gapless bool, owner CoverageOwner) *Coverage {
	return &Coverage{reg: reg, owner: owner, founded: gapless, places: map[string]covered{}}
}

// PlaceOf is the place that a name is in, or whose proposal it names. It is empty for any other internal name.
func PlaceOf(name string) (place string, isProposal bool) {
	if place, isProposal = strings.CutPrefix(name, PlaceProposals); isProposal {
		return place, true
	} else if register.Internal(name) {
		return "", false
	}
	return space.PlaceOf(name), false
}

// Of is a place's extent. That of the empty place stands for every place of which the copy has no record.
func (c *Coverage) Of(place string) Extent { return c.of(place).Extent }

func (c *Coverage) of(place string) covered {
	if p, has := c.places[place]; has {
		return p
	}
	e := c.reg.Entry(PlaceProposals + place)
	if isLive(e) { // and has yet to be read
		return covered{}
	}
	return c.upTo(max(e.Tag.Time, justBefore(c.reg.Horizon().Collected)))
}

func isLive(e register.Entry) bool { return !e.Tag.IsZero() && !e.Deleted }

func (c *Coverage) upTo(base uint64) (p covered) {
	if p.Through = base; !c.founded {
		p.GapUntil = base
	}
	return p
}

// Disowns reports whether the copy holds the commits around a version's revision, and yet has nothing as new under its name.
// The version has then been deleted, or is from a history that a recovery has overruled.
func (c *Coverage) Disowns(name string, tag register.Tag) bool {
	place, isProposal := PlaceOf(name)
	return place != "" && !isProposal && c.of(place).holds(tag.Time) && c.reg.Entry(name).Tag.Less(tag)
}

// Behind returns the place of a version that the copy lacks, if that is later than its proposal.
func (c *Coverage) Behind(name string, tag register.Tag) string {
	place, isProposal := PlaceOf(name)
	if p := c.of(place); isProposal || tag.Time <= max(p.Through, p.proposed) || !c.reg.Entry(name).Tag.Less(tag) {
		return ""
	}
	return place
}

// Replacing is told that v is about to be the copy's version of a name. The zero Version stands for none.
func (c *Coverage) Replacing(name string, v register.Version) {
	place, isProposal := PlaceOf(name)
	if place == "" {
		return
	}
	switch old := c.reg.Entry(name); {
	case v.Tag.IsZero() && old.Deleted && old.Tag.Time < c.reg.Horizon().Collected:
		if isProposal {
			delete(c.places, place)
		}
	case v.Tag.Less(old.Tag), !v.Value.Deleted && c.Disowns(name, v.Tag):
		delete(c.places, place)
		c.Unfound()
	case isProposal:
		c.takeProposal(place, v)
	}
}

func (c *Coverage) takeProposal(place string, v register.Version) {
	p := c.of(place)
	base, revision, readable := bounds(v)
	if p.ballot == ballotOf(v.Tag) && base <= p.ballotThrough || c.owner.MissesNothing() {
		p.Through = max(p.Through, base)
	}
	if p.Through < base {
		p.Extent = Extent{Through: base, GapAfter: p.Solid(), GapUntil: base}
		c.noteGap()
	}
	if p.proposed = revision; !readable {
		c.noteGap()
	} else if HasNoCommits(v.Tag) {
		p.ballot, p.ballotThrough = ballotOf(v.Tag), revision
	}
	if c.places[place] = p; v.Value.Deleted && p.GapUntil == 0 && c.founded {
		delete(c.places, place)
	}
}

// bounds is decodeTail without the commits.
func bounds(proposal register.Version) (base, revision uint64, ok bool) {
	if proposal.Value.Deleted {
		return proposal.Tag.Time, proposal.Tag.Time, true
	}
	d := decoder{b: proposal.Value.Data}
	base, revision = d.uvarint(), d.uvarint()
	return base, revision, !d.failed
}

// learned is for a chosen proposal whose versions the copy has taken in.
func (c *Coverage) learned(subject string, t tail) {
	place := subject[len(placePrefix):]
	p, has := c.places[place]
	if !has || p.Through < t.base {
		return
	}
	if p.Through = max(p.Through, t.revision); t.base <= p.GapAfter {
		p.GapAfter = max(p.GapAfter, t.revision)
	}
	if p.GapUntil <= p.GapAfter {
		p.GapAfter, p.GapUntil = 0, 0
	}
	c.places[place] = p
}

// Resume takes a proposal that has been read from the copy's disk.
func (c *Coverage) Resume(record string, v register.Version) {
	place, isProposal := PlaceOf(record)
	if _, has := c.places[place]; has || !isProposal || v.Tag != c.reg.Entry(record).Tag || !isLive(c.reg.Entry(record)) {
		return
	}
	if base, revision, ok := bounds(v); ok {
		p := c.upTo(base)
		p.proposed, p.ballot = revision, ballotOf(v.Tag)
		p.ballotThrough = StoredThrough(v, base, func(name string) register.Tag { return c.reg.Entry(name).Tag })
		c.places[place] = p
	}
}

// StoredThrough is how far a copy with these tags holds a proposal's commits, if it holds all others up to a revision.
// That says nothing of another ballot's, which may have the same revisions.
func StoredThrough(proposal register.Version, revision uint64, tagOf func(name string) register.Tag) uint64 {
	t, _, ok := decodeTail(proposal)
	if !ok || revision < t.base {
		return revision
	}
	for _, commit := range after(t.commits, revision) {
		if slices.ContainsFunc(commit, func(o Object) bool { return tagOf(o.Name).Less(o.Tag) }) {
			return justBefore(commit.Revision())
		}
	}
	return max(revision, t.revision)
}

// SameBallot reports whether one sequencer made both proposals.
func SameBallot(a, b register.Tag) bool { return ballotOf(a) == ballotOf(b) }

// Unfound says that any place may have a gap, unless the copy has been following it.
func (c *Coverage) Unfound() {
	c.founded = false
	c.noteGap()
}

func (c *Coverage) noteGap() {
	c.gaps++
	c.owner.Gapped()
}

// Gaps counts the times that the copy may have missed a commit.
func (c *Coverage) Gaps() uint64 { return c.gaps }

// Close says that the copy is gapless.
func (c *Coverage) Close() {
	c.founded = true
	for place, p := range c.places {
		p.GapAfter, p.GapUntil = 0, 0
		if c.places[place] = p; !isLive(c.reg.Entry(PlaceProposals + place)) {
			delete(c.places, place)
		}
	}
}
