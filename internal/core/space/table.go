package space

import (
	"slices"
	"sort"
)

// Table is a cluster's spaces, as known at some moment. It never changes, so any goroutine may
// keep it, and the spaces that it returns. A later table has the same spaces, and perhaps more.
// A nil Table has none, as in a cluster that has not started.
type Table struct {
	spaces []Space
	byName map[string]*Space
}

// NewTable numbers the spaces and their shards, in the order given. The first is the default space.
func NewTable(spaces ...Space) *Table {
	t := &Table{spaces: make([]Space, len(spaces)), byName: make(map[string]*Space, len(spaces))}
	first := 0
	for i, s := range spaces {
		s.Number, s.First = i, first
		t.spaces[i], t.byName[s.Name], first = s, &t.spaces[i], s.End()
	}
	return t
}

// All lists the spaces by number. The caller must not change them.
func (t *Table) All() []Space {
	if t == nil {
		return nil
	}
	return t.spaces
}

// Shards counts the shards of all the spaces.
func (t *Table) Shards() int {
	if t == nil {
		return 0
	}
	return t.spaces[len(t.spaces)-1].End()
}

// Named returns the space whose Name this is, or nil.
func (t *Table) Named(name string) *Space {
	switch {
	case t == nil:
		return nil
	case name == "":
		return &t.spaces[0]
	}
	return t.byName[name]
}

// OfShard returns the space that a shard is in, or nil.
func (t *Table) OfShard(shard int) *Space {
	if shard >= t.Shards() {
		return nil
	}
	return &t.spaces[sort.Search(len(t.spaces), func(i int) bool { return shard < t.spaces[i].End() })]
}

// WithDefaultIn returns a table in which the default space has this list.
func (t *Table) WithDefaultIn(regions Regions) *Table {
	spaces := slices.Clone(t.spaces)
	spaces[0].Regions = regions
	return NewTable(spaces...)
}
