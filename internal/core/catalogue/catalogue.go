package catalogue

import (
	"cmp"
	"slices"

	"github.com/theseus-mem/theseus/internal/core/quorum"
	"github.com/theseus-mem/theseus/internal/core/space"
)

// Catalogue lists every space but the default one, in order of creation. Its slices are never changed.
type Catalogue struct {
	Version uint64 // rises with each change that is agreed, to at least the RMW of the tag that the change gives the object
	Entries []Entry
}

// Entry is one space. Only Home, Far, Regions and Moves ever change, and Era if its side gives way.
type Entry struct {
	space.Space                     // without Number and First, which follow from the order
	ID          uint32              // random, and not zero
	Era         uint64              // when the space was made: the recoveries of the catalogue's shard, above the catalogue's version; see also GivingWay
	Layout      [][]quorum.ServerID // each shard's first members
	Moves       uint64              // how often its home or its list has changed
}

// EraOfRecovery is how far each leap of the catalogue's shard raises an Era.
const EraOfRecovery = 1 << 32

// Table numbers the spaces, after a default one of so many shards.
func (c Catalogue) Table(defaultShards int) *space.Table {
	spaces := []space.Space{{Shards: defaultShards}}
	for _, e := range c.Entries {
		spaces = append(spaces, e.Space)
	}
	return space.NewTable(spaces...)
}

// ID is that of the space with this number. The default space's is zero.
func (c Catalogue) ID(number int) uint32 {
	if number == 0 {
		return 0
	}
	return c.Entries[number-1].ID
}

// Next returns a copy to change, with the next version.
func (c Catalogue) Next() Catalogue { return Catalogue{c.Version + 1, slices.Clone(c.Entries)} }

// GivingWay is for a side whose recoveries of the default space an operator has given up. The spaces that were made after
// any recovery lose their eras, and so lose to whichever has their number on the other side. One that both sides have gets its era back from Merge.
func (c Catalogue) GivingWay() Catalogue {
	c.Entries = slices.Clone(c.Entries)
	for i, e := range c.Entries {
		if e.Era >= EraOfRecovery {
			c.Entries[i].Era = 0
		}
	}
	return c
}

// Merge returns all that either catalogue knows. The order of merges makes no difference.
//
// One list of spaces starts with the other, unless a recovery has left out every server that knew of a space, and its number has
// been given to another. The later era then wins whole. overruled reports whether c has lost, and so has a space that is no more.
func (c Catalogue) Merge(other Catalogue) (merged Catalogue, overruled bool) {
	merged = Catalogue{max(c.Version, other.Version), slices.Clone(c.Entries)}
	for i, theirs := range other.Entries {
		if i >= len(c.Entries) {
			merged.Entries = append(merged.Entries, theirs)
			continue
		}
		ours := c.Entries[i]
		if ours.ID != theirs.ID {
			if cmp.Or(cmp.Compare(ours.Era, theirs.Era), cmp.Compare(ours.ID, theirs.ID)) < 0 {
				return other, true
			}
			return c, false
		}
		if cmp.Or(cmp.Compare(ours.Moves, theirs.Moves), cmp.Compare(ours.Home, theirs.Home), cmp.Compare(ours.elsewhere(), theirs.elsewhere())) < 0 {
			merged.Entries[i] = theirs
		}
		merged.Entries[i].Era = max(ours.Era, theirs.Era)
	}
	return merged, false
}
