package rescue

import (
	"bytes"
	"iter"
	"maps"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/register"
	"github.com/theseus-mem/theseus/internal/core/update"
)

// A restarted place has the newest version that any heir has of each name, and then the commits of
// the heirs' highest proposal. That is the state after some transaction if there is a revision such that:
//
//  1. Every later version is in that proposal, which has all the commits after that revision.
//  2. The extents of the copies cover every commit up to it. Those copies are the witnesses. One that
//     is no heir will do, as when a far copy has what its successor has yet to pull.
//  3. The heirs have all that the witnesses have. Of a witness's revisions, they have no value or delete that it lacks.
//
// spec/gapless.pml models this.

// unprovenPlaces lists, in order, the places for which that can't be shown.
func unprovenPlaces(copies []*outline) []string {
	places := map[string]bool{}
	for _, c := range copies {
		for place := range c.places {
			places[place] = true
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(places)), func(place string) bool { return inheritedPlace(copies, place).isWhole() })
}

// undecidedPlaces lists the places whose last commit an heir has only as a proposal. The lost members may
// have chosen it, or have passed it over and told its client that it failed. A copy stores only what has been chosen.
func undecidedPlaces(heir *outline) (places []string) {
	for place, p := range heir.places {
		stored := func(o update.Object) bool { return p.object(o.Name).Version.Tag == o.Tag }
		if _, commits := update.ProposedCommits(p.proposal); len(commits) > 0 && !slices.ContainsFunc(commits[len(commits)-1], stored) {
			places = append(places, place)
		}
	}
	return places
}

// inherited is one place as the heirs have it between them.
type inherited struct {
	copies   []*outline
	place    string
	proposal register.Version
	base     uint64           // of the proposal
	commits  []update.Commit  // nil if it has none, or can't be read
	objects  []outlinedObject // by name
}

func inheritedPlace(copies []*outline, place string) *inherited {
	in := &inherited{copies: copies, place: place}
	for _, c := range copies {
		if !c.heir {
			continue
		}
		p := c.place(place)
		if in.proposal.Tag.Less(p.proposal.Tag) || in.proposal.Tag == p.proposal.Tag && p.proposal.Value.Data != nil {
			in.proposal = p.proposal
		}
		in.objects = newerOf(in.objects, p.objects)
	}
	in.base, in.commits = update.ProposedCommits(in.proposal)
	return in
}

// pairs gives each name's object in two sorted lists, with zero for one that lacks it. A shard may have a million, and the event loop waits.
func pairs(a, b []outlinedObject) iter.Seq2[*outlinedObject, *outlinedObject] {
	return func(yield func(x, y *outlinedObject) bool) {
		for none := new(outlinedObject); len(a)+len(b) > 0; {
			x, y := none, none
			switch {
			case len(b) == 0 || len(a) > 0 && a[0].Name < b[0].Name:
				x, a = &a[0], a[1:]
			case len(a) == 0 || b[0].Name < a[0].Name:
				y, b = &b[0], b[1:]
			default:
				x, y, a, b = &a[0], &b[0], a[1:], b[1:]
			}
			if !yield(x, y) {
				return
			}
		}
	}
}

func newerOf(a, b []outlinedObject) []outlinedObject {
	if len(a) == 0 {
		return b
	}
	newer := make([]outlinedObject, 0, max(len(a), len(b)))
	for x, y := range pairs(a, b) {
		if x.Version.Tag.Less(y.Version.Tag) {
			x = y
		}
		newer = append(newer, *x)
	}
	return newer
}

func (in *inherited) isWhole() bool {
	if p := in.proposal; p.Tag.IsZero() || p.Value.Deleted || update.HasNoCommits(p.Tag) {
		var newest uint64
		for _, o := range in.objects {
			newest = max(newest, o.Version.Tag.Time)
		}
		return in.coveredThrough(newest)
	}
	return in.commits != nil && in.restIsProposed() && in.coveredThrough(in.base)
}

// restIsProposed is the first condition. It compares values too, since a ballot whose proposal was never chosen may have given out the same revision.
func (in *inherited) restIsProposed() bool {
	heirs, proposed := placeOutline{objects: in.objects}, map[string]bool{}
	for _, o := range slices.Concat(in.commits...) {
		differs := func(c *outline) bool {
			own := c.place(in.place).object(o.Name)
			v := own.Version
			return v.Tag == o.Tag && (v.Value.Deleted != o.Value.Deleted || own.valued && !bytes.Equal(v.Value.Data, o.Value.Data))
		}
		if heirs.object(o.Name).Version.Tag == o.Tag && !slices.ContainsFunc(in.copies, differs) {
			proposed[o.Name] = true
		}
	}
	return !slices.ContainsFunc(in.objects, func(o outlinedObject) bool { return o.Version.Tag.Time > in.base && !proposed[o.Name] })
}

// coveredThrough chains the witnesses' extents from the place's beginning.
func (in *inherited) coveredThrough(revision uint64) bool {
	for at := uint64(0); at < revision; {
		next := at
		for _, c := range in.copies {
			if until := min(in.reach(c, at), revision); until > next && in.agreesWith(c.place(in.place), at, until) {
				next = until
			}
		}
		if next == at {
			return false
		}
		at = next
	}
	return true
}

// reach is how far a copy vouches for a place's commits after a revision. It can follow
// on from another copy only if it still has all the tombstones that those commits made.
func (in *inherited) reach(o *outline, after uint64) uint64 {
	switch p := o.place(in.place); {
	case o.overruled, after > 0 && after+1 < o.collected:
		return after
	case after < p.GapUntil:
		return p.GapAfter
	case update.SameBallot(p.proposal.Tag, in.proposal.Tag): // so its commits up to the base are the chosen ones
		stored := update.StoredThrough(p.proposal, p.Through, func(name string) register.Tag { return p.object(name).Version.Tag })
		return max(p.Through, min(stored, in.base))
	default:
		return p.Through
	}
}

// agreesWith is the third condition, for a witness of the commits between two revisions.
func (in *inherited) agreesWith(witness *placeOutline, after, until uint64) bool {
	for heirs, witnessed := range pairs(in.objects, witness.objects) {
		own, theirs := &heirs.Version, &witnessed.Version
		if own.Tag.Less(theirs.Tag) && !(own.Tag.IsZero() && theirs.Value.Deleted) {
			return false
		}
		// Only the first witness may have collected a tombstone (see reach), and then it has no value either.
		collected := own.Value.Deleted && after == 0 && (theirs.Tag.IsZero() || theirs.Value.Deleted)
		if at := own.Tag.Time; after < at && at <= until && !collected && theirs.Tag != own.Tag {
			return false
		}
	}
	return true
}
