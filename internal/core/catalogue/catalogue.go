// Package catalogue is the list of a cluster's spaces, as servers agree on it, store it and pass it on.
// node/catalogue.go has the protocol.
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

// Entry is one space. Only Home, Far and Moves ever change.
type Entry struct {
	space.Space                     // without Number and First, which follow from the order
	ID          uint32              // random, and not zero
	Era         uint64              // when the space was made: the recoveries of the catalogue's shard, above the catalogue's version
	Layout      [][]quorum.ServerID // each shard's first members
	Moves       uint64              // how often its home has changed
}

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
		switch ours := c.Entries[i]; cmp.Or(cmp.Compare(ours.Era, theirs.Era), cmp.Compare(ours.ID, theirs.ID)) {
		case -1:
			return other, true
		case +1:
			return c, false
		default:
			if cmp.Or(cmp.Compare(ours.Moves, theirs.Moves), cmp.Compare(ours.Home, theirs.Home), cmp.Compare(ours.Far, theirs.Far)) < 0 {
				merged.Entries[i] = theirs
			}
		}
	}
	return merged, false
}
